#include "cli/local_node.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <future>

#include "cluster/data_directory.h"

namespace hivegraph::cli {
namespace {

absl::Status make_system_error(std::string_view operation, int error) {
  return absl::InternalError(
      fmt::format("cannot {}: {}", operation, std::generic_category().message(error)));
}

// Changes the calling thread's affinity, which the new process inherits.
absl::StatusOr<pid_t> spawn_process(std::vector<std::string> arguments, const std::string& log_path,
                                    std::span<const int> cpus) {
  cpu_set_t mask{};
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  if (!cpus.empty() && sched_setaffinity(0, sizeof(mask), &mask) != 0) {
    return make_system_error("pin a node to its CPUs", errno);
  }
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), std::ranges::data);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_system_error("start a node that logs to " + log_path, error);
  return pid;
}

}  // namespace

LocalNode::LocalNode(const std::filesystem::path& cluster_directory, size_t index)
    : data_directory_(std::filesystem::canonical(cluster_directory) /
                      fmt::format("node{}", index)) {}

std::string LocalNode::read_last_log_line() const {
  std::ifstream log(get_log_path());
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

std::optional<std::string> LocalNode::find_retired_store() const {
  for (const auto& entry : std::filesystem::directory_iterator(data_directory_)) {
    if (cluster::is_retired_store_name(entry.path().filename().string())) {
      return entry.path().string();
    }
  }
  return std::nullopt;
}

std::optional<pid_t> LocalNode::find_process() const {
  pid_t pid = 0;
  if (!(std::ifstream(get_pid_path()) >> pid) || pid <= 0) return std::nullopt;
  // The command line of a child that has only just started is still empty.
  if (waitpid(pid, nullptr, WNOHANG) == 0) return pid;
  // The ID may have been reused by an unrelated process.
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", pid));
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    if (argument == "--data-dir=" + data_directory_) return pid;
  }
  return std::nullopt;
}

absl::Status LocalNode::start_process(std::vector<std::string> options,
                                      std::span<const int> cpus) const {
  std::ofstream pid_file(get_pid_path());
  if (!pid_file) return make_system_error("write " + get_pid_path(), errno);
  options.insert(options.begin(), {std::filesystem::read_symlink("/proc/self/exe"), "server",
                                   "--data-dir=" + data_directory_});
  // A thread of its own leaves this thread's affinity unchanged.
  ASSIGN_OR_RETURN(
      const pid_t pid,
      std::async(std::launch::async, spawn_process, options, get_log_path(), cpus).get());
  pid_file << pid << '\n';
  return absl::OkStatus();
}

std::vector<LocalNode> list_local_nodes(const std::filesystem::path& cluster_directory) {
  std::vector<LocalNode> nodes;
  while (LocalNode(cluster_directory, nodes.size()).exists()) {
    nodes.emplace_back(cluster_directory, nodes.size());
  }
  return nodes;
}

}  // namespace hivegraph::cli
