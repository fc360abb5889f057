#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"

namespace hivegraph::cli {

inline constexpr size_t max_local_node_count = 1000;

// One node of a local cluster. Its files are DIR/nodeN, DIR/nodeN.log and DIR/nodeN.pid.
class LocalNode {
 public:
  LocalNode(const std::filesystem::path& cluster_directory, size_t index);

  bool exists() const {
    return std::filesystem::exists(get_log_path()) || std::filesystem::exists(data_directory_);
  }
  std::string get_log_path() const { return data_directory_ + ".log"; }
  std::string read_last_log_line() const;

  // Returns nullopt unless the recorded process still runs this node.
  std::optional<pid_t> find_process() const;
  absl::Status record_process(pid_t pid) const;

  // Starts `hivegraph server` in a session of its own, restricted to `cpus` unless that is empty.
  absl::Status start_process(std::vector<std::string> options, std::span<const int> cpus) const;

 private:
  std::string get_pid_path() const { return data_directory_ + ".pid"; }

  std::string data_directory_;
};

// Writes the PID file of each running node of `cluster_directory` that lacks it.
absl::Status restore_pid_files(const std::filesystem::path& cluster_directory);

// Returns the nodes of `cluster_directory`, up to the last one that has files or a process.
std::vector<LocalNode> list_local_nodes(const std::filesystem::path& cluster_directory);

}  // namespace hivegraph::cli
