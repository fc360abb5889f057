#include "legacy/change_files.h"

#include <xxhash.h>

#include <algorithm>

#include "legacy/patch.h"

namespace hivegraph::legacy {
namespace {

constexpr size_t max_part_size_bytes = 256 * kibibyte;

absl::StatusOr<std::string> read_list(FileSystem& file_system, const std::string& path,
                                      const ChangeExtent& extent) {
  ASSIGN_OR_RETURN(const auto file, open_existing_file(file_system, path));
  std::string list;
  list.reserve(extent.size_bytes);
  FileWindow window;
  for (const uint64_t offset : extent.part_offsets) {
    const size_t size_bytes = std::min(extent.size_bytes - list.size(), max_part_size_bytes);
    ASSIGN_OR_RETURN(const std::string_view part,
                     read_file_range(*file, offset, size_bytes, window));
    list += part;
  }
  if (XXH3_64bits(list.data(), list.size()) == extent.checksum) return list;
  return absl::DataLossError(fmt::format("checksum mismatch in {}", path));
}

absl::StatusOr<std::string> read_either_copy(FileSystem& file_system, const std::string& path,
                                             const ChangeExtent& extent) {
  absl::Status error;
  for (const char* suffix : {"", ".copy", "", ".copy"}) {
    absl::StatusOr<std::string> list = read_list(file_system, path + suffix, extent);
    if (list.ok()) return list;
    // A read error can be transient, so it takes precedence over damage.
    if (error.ok() || !absl::IsDataLoss(list.status())) error = list.status();
  }
  return error;
}

absl::Status apply_splice(std::string_view key, std::string_view splice, std::string& value) {
  if (apply_patch(splice, value)) return absl::OkStatus();
  return absl::DataLossError(fmt::format("a change of key {:?} does not fit its value", key));
}

}  // namespace

absl::Status visit_changes(
    FileSystem& file_system, const ChangeFile& file,
    absl::FunctionRef<void(std::string_view key, std::string_view splice)> visit) {
  for (const ChangeExtent& extent : file.extents) {
    ASSIGN_OR_RETURN(const std::string list, read_either_copy(file_system, file.path, extent));
    std::string_view key;
    for (ByteReader changes(list); !changes.empty();) {
      // An empty key repeats the previous one.
      const std::string_view next_key = changes.read_bytes(changes.read_value<uint16_t>());
      if (!next_key.empty()) key = next_key;
      const std::string_view bytes = changes.get_remaining();
      read_splice(changes);
      if (!changes.ok()) return absl::InternalError(fmt::format("{} is malformed", file.path));
      visit(key, bytes.substr(0, bytes.size() - changes.get_remaining().size()));
    }
  }
  return absl::OkStatus();
}

void ChangeSet::add_change(std::string_view key, std::string_view splice) {
  bytes_.append_string(key);
  bytes_.append_string(splice);
}

std::vector<ChangeSet::Change> ChangeSet::sort_changes(const KeyRange& range) const {
  std::vector<Change> changes;
  for (ByteReader input(bytes_.view()); !input.empty();) {
    const Change change{input.read_string(), input.read_string()};
    if (range.contains(change.key)) changes.push_back(change);
  }
  std::ranges::sort(changes, {}, [](const Change& change) {
    return std::pair(change.key, change.splice.data());
  });
  return changes;
}

absl::Status ChangeSet::scan_values(const EngineReader& engine, const KeyRange& range,
                                    ValueVisitor visit) const {
  const std::vector<Change> changes = sort_changes(range);
  auto next = changes.begin();
  std::string value;
  const auto visit_changed_key = [&](std::string_view stored_value) {
    const std::string_view key = next->key;
    value = stored_value;
    for (; next != changes.end() && next->key == key; ++next) {
      RETURN_IF_ERROR(apply_splice(key, next->splice, value));
    }
    return value.empty() ? absl::OkStatus() : visit(key, value);
  };
  RETURN_IF_ERROR(engine.scan_values(range, [&](std::string_view key, std::string_view stored) {
    while (next != changes.end() && next->key < key) RETURN_IF_ERROR(visit_changed_key(""));
    const bool is_changed = next != changes.end() && next->key == key;
    return is_changed ? visit_changed_key(stored) : visit(key, stored);
  }));
  while (next != changes.end()) RETURN_IF_ERROR(visit_changed_key(""));
  return absl::OkStatus();
}

absl::Status ChangeSet::apply_changes(absl::btree_map<std::string, std::string>& values) const {
  for (ByteReader input(bytes_.view()); !input.empty();) {
    const std::string key(input.read_string());
    RETURN_IF_ERROR(apply_splice(key, input.read_string(), values[key]));
    if (values[key].empty()) values.erase(key);
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::legacy
