#include "cli/local_node.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <future>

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

// Returns the data directory of a process that start_process() has started, or else an empty path.
std::filesystem::path read_data_directory(pid_t pid) {
  constexpr std::string_view option = "--data-dir=";
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", pid));
  std::array<std::string, 3> arguments;
  for (std::string& argument : arguments) std::getline(command_line, argument, '\0');
  const bool is_node = arguments[1] == "server" && arguments[2].starts_with(option);
  return is_node ? arguments[2].substr(option.size()) : "";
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

std::optional<pid_t> LocalNode::find_process() const {
  pid_t pid = 0;
  if (!(std::ifstream(get_pid_path()) >> pid) || pid <= 0) return std::nullopt;
  // The command line of a child that has only just started is still empty.
  if (waitpid(pid, nullptr, WNOHANG) == 0) return pid;
  // The ID may have been reused by an unrelated process.
  return read_data_directory(pid) == data_directory_ ? std::optional(pid) : std::nullopt;
}

absl::Status LocalNode::record_process(pid_t pid) const {
  if (std::ofstream(get_pid_path()) << pid << '\n' << std::flush) return absl::OkStatus();
  return make_system_error("write " + get_pid_path(), errno);
}

absl::Status LocalNode::start_process(std::vector<std::string> options,
                                      std::span<const int> cpus) const {
  RETURN_IF_ERROR(record_process(0));  // No node starts if its PID cannot be recorded.
  options.insert(options.begin(), {std::filesystem::read_symlink("/proc/self/exe"), "server",
                                   "--data-dir=" + data_directory_});
  // A thread of its own leaves this thread's affinity unchanged.
  ASSIGN_OR_RETURN(
      const pid_t pid,
      std::async(std::launch::async, spawn_process, options, get_log_path(), cpus).get());
  return record_process(pid);
}

absl::Status restore_pid_files(const std::filesystem::path& cluster_directory) {
  const std::string prefix = std::filesystem::canonical(cluster_directory) / "node";
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t pid = 0;
    size_t index = 0;
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid)) continue;
    const std::string directory = read_data_directory(pid);
    if (!directory.starts_with(prefix) ||
        !absl::SimpleAtoi(directory.substr(prefix.size()), &index)) {
      continue;
    }
    const LocalNode node(cluster_directory, index);
    if (!node.find_process()) RETURN_IF_ERROR(node.record_process(pid));
  }
  return absl::OkStatus();
}

std::vector<LocalNode> list_local_nodes(const std::filesystem::path& cluster_directory) {
  std::vector<LocalNode> nodes;
  while (nodes.size() < max_local_node_count) nodes.emplace_back(cluster_directory, nodes.size());
  while (!nodes.empty() && !nodes.back().exists() && !nodes.back().find_process()) nodes.pop_back();
  return nodes;
}

}  // namespace hivegraph::cli
