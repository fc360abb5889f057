#include "bulk/verify/undo_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <vector>

#include "base/directory_sync.h"

namespace hivegraph::bulk {
namespace {

constexpr std::string_view header_prefix = "# hivegraph repair, format 1, cluster ";
constexpr size_t batch_record_count = 1000;

absl::Status create_file_error(std::string_view action, const std::string& path) {
  return absl::UnavailableError(fmt::format("cannot {} the undo file {}: {}", action, path,
                                            std::generic_category().message(errno)));
}

std::optional<RepairRecord> parse_record(const std::string& line) {
  const std::vector<std::string> fields = absl::StrSplit(line, '\t');
  if (fields.size() != 7) return std::nullopt;
  RepairRecord record{.is_restored = fields[0] == "restored",
                      .has_evidence = fields[5] == "evidence"};
  const bool is_valid = (record.is_restored || fields[0] == "removed") &&
                        absl::CUnescape(fields[1], &record.edge_type) &&
                        absl::SimpleAtoi(fields[2], &record.edge.source) &&
                        absl::SimpleAtoi(fields[3], &record.edge.target) &&
                        absl::SimpleAtoi(fields[4], &record.edge.time_ms) &&
                        (record.has_evidence || fields[5] == "option") &&
                        absl::CUnescape(fields[6], &record.properties);
  return is_valid ? std::optional(std::move(record)) : std::nullopt;
}

// Returns false at the end of the input, which a line without a line feed also reaches.
bool read_complete_line(std::istream& input, std::string& line) {
  line.clear();
  if (!std::getline(input, line) || input.eof()) return false;
  if (line.ends_with('\r')) line.pop_back();
  return true;
}

}  // namespace

UndoFileWriter::~UndoFileWriter() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

absl::Status UndoFileWriter::append_records(std::span<const RepairRecord> records) {
  if (records.empty()) return absl::OkStatus();
  std::string text;
  for (const RepairRecord& record : records) {
    text += fmt::format("{}\t{}\t{}\t{}\t{}\t{}\t{}\n", record.is_restored ? "restored" : "removed",
                        absl::CEscape(record.edge_type), record.edge.source, record.edge.target,
                        record.edge.time_ms, record.has_evidence ? "evidence" : "option",
                        absl::CEscape(record.properties));
  }
  const std::lock_guard lock(mutex_);
  if (status_.ok()) status_ = write_and_sync(std::move(text));
  return status_;
}

absl::Status UndoFileWriter::write_and_sync(std::string text) {
  if (descriptor_ < 0) {
    descriptor_ = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
    if (descriptor_ < 0) return create_file_error("create", path_);
    const std::filesystem::path directory = std::filesystem::absolute(path_).parent_path();
    RETURN_IF_ERROR(sync_directory(directory));
    RETURN_IF_ERROR(sync_ancestors(directory));
    text.insert(0, fmt::format("{}{}\n", header_prefix, cluster_id_));
  }
  for (std::string_view rest = text; !rest.empty();) {
    const ssize_t size_bytes = ::write(descriptor_, rest.data(), rest.size());
    if (size_bytes < 0) return create_file_error("write", path_);
    rest.remove_prefix(static_cast<size_t>(size_bytes));
  }
  return ::fsync(descriptor_) == 0 ? absl::OkStatus() : create_file_error("sync", path_);
}

absl::Status read_undo_file(const std::string& path, const std::string& cluster_id,
                            const std::function<void(std::span<const RepairRecord>)>& visit) {
  std::ifstream input(path);
  if (!input) return create_file_error("open", path);
  std::string line;
  if (!read_complete_line(input, line) || !line.starts_with(header_prefix)) {
    return absl::InvalidArgumentError(fmt::format(
        "{}:1: expected the first line of an undo file, \"{}ID\"", path, header_prefix));
  }
  if (const std::string id = line.substr(header_prefix.size()); id != cluster_id) {
    return absl::FailedPreconditionError(fmt::format(
        "{} is from cluster {}, but the address belongs to cluster {}", path, id, cluster_id));
  }
  std::vector<RepairRecord> records;
  size_t line_number = 2;
  for (; read_complete_line(input, line); ++line_number) {
    if (line.empty()) continue;
    std::optional<RepairRecord> record = parse_record(line);
    if (!record) {
      return absl::InvalidArgumentError(
          fmt::format("{}:{}: expected the tab-separated fields change, type, source, target, "
                      "time, reason and properties",
                      path, line_number));
    }
    records.push_back(*std::move(record));
    if (records.size() == batch_record_count) visit(std::exchange(records, {}));
  }
  if (input.bad()) return create_file_error("read", path);
  if (!line.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "{}:{}: the line has no line feed. Delete it if the repair was interrupted, which has then "
        "not made that change; otherwise add the line feed",
        path, line_number));
  }
  visit(records);
  return absl::OkStatus();
}

}  // namespace hivegraph::bulk
