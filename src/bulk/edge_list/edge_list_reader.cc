#include "bulk/edge_list/edge_list_reader.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "bulk/edge_list/edge_list_file.h"

namespace hivegraph::bulk {
namespace {

namespace fs = std::filesystem;

// Spark and Hadoop start the names of markers and checksum files with '_' or '.'. An interrupted
// export of release 0.1 leaves a file whose name ends with ".partial".
absl::StatusOr<std::set<std::string>> list_data_files(const std::string& path) {
  std::error_code error;
  if (path == "-" || !fs::is_directory(path, error)) return std::set{path};
  std::set<std::string> paths;
  for (fs::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with('_') && !name.starts_with('.') && !name.ends_with(".partial"))
      paths.insert(entry->path());
  }
  if (error) return absl::ErrnoToStatus(error.value(), fmt::format("cannot list {}", path));
  if (paths.empty())
    return absl::NotFoundError(fmt::format("{}: directory has no data file", path));
  return paths;
}

// The parts of a split file have a header only in the first one.
absl::Status check_files_without_header(const std::vector<EdgeListFile>& files) {
  for (const EdgeListFile& file : files) {
    if (!file.has_rows() || !file.get_header().empty()) continue;
    for (const EdgeListFile& other : files) {
      if (other.get_header().empty() || !file.conflicts_with(other)) continue;
      return absl::InvalidArgumentError(fmt::format(
          "{}:1: the file has no header, and that of {} ({}) could apply to it; list a file with "
          "only "
          "the header first, or pass --columns "
          "source=NUMBER,target=NUMBER[,time=NUMBER][,properties=NUMBER]",
          file.get_path(), other.get_path(),
          quote_field(fmt::format("{}", fmt::join(other.get_header(), ",")))));
    }
  }
  return absl::OkStatus();
}

absl::Status check_labels(const std::vector<EdgeListFile>& files) {
  std::map<std::string, std::string> first_labels;
  for (const EdgeListFile& file : files) {
    for (const auto& [column, label] : file.get_labels()) {
      const std::string& first_label = first_labels.try_emplace(column, label).first->second;
      if (equals_ignoring_case(label, first_label)) continue;
      return absl::InvalidArgumentError(fmt::format(
          "{}:1: {} mixes {} in an earlier file and {} in this one; leave out one of the files, or "
          "pass --columns to import every row",
          file.get_path(), column, quote_field(first_label), quote_field(label)));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status read_edge_lists(const std::vector<std::string>& paths, const EdgeListOptions& options,
                             EdgeListHandler& handler) {
  std::vector<EdgeListFile> files;
  std::vector<std::string> separate_header;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const std::set<std::string> file_paths, list_data_files(path));
    for (const std::string& file_path : file_paths) {
      ASSIGN_OR_RETURN(EdgeListFile file, EdgeListFile::open(file_path, options, separate_header));
      if (!file.has_rows() && !file.get_header().empty()) separate_header = file.get_header();
      files.push_back(std::move(file));
    }
  }
  if (options.columns.empty()) RETURN_IF_ERROR(check_files_without_header(files));
  RETURN_IF_ERROR(check_labels(files));
  if (handler.stores_edges()) {
    for (EdgeListFile& file : files) RETURN_IF_ERROR(file.verify_content());
  }
  for (EdgeListFile& file : files) RETURN_IF_ERROR(file.read_edges(handler));
  return absl::OkStatus();
}

}  // namespace hivegraph::bulk
