#include "faults/record.h"

#include <array>
#include <stdexcept>

#include "base/codec.h"
#include "faults/data_set.h"

namespace hivegraph::faults {

Duration get_monotonic_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

std::string_view get_action_name(Action action) {
  static constexpr auto names =
      std::to_array<std::string_view>({"add", "remove", "put", "put if absent", "compare and set",
                                       "get", "exists", "page", "degree", "cursors"});
  return names.at(static_cast<size_t>(action));
}

std::string describe_record(const Record& record) {
  const DataSet& data = get_data_set();
  return fmt::format(
      "[{:.6f}, {:.6f}] {} of {} on node {}: {}", record.start_time / 1.0s, record.end_time / 1.0s,
      get_action_name(record.action),
      record.is_list_read() ? describe_list(data.lists[record.subject])
                            : describe_register(data.registers[record.subject]),
      record.node_index,
      record.has_succeeded() && !record.is_rejected ? std::to_string(record.result) : record.error);
}

HistoryWriter::HistoryWriter(const std::string& path) : file_(path, std::ios::binary) {
  if (!file_) throw std::runtime_error("cannot create the history file " + path);
  file_.exceptions(std::ios::badbit | std::ios::failbit);
}

void HistoryWriter::append_records(std::span<const Record> records) {
  ByteBuffer bytes;
  for (const Record& record : records) append_encoded(bytes, record);
  const std::scoped_lock lock(mutex_);
  file_ << bytes.view();
}

Records read_history(const std::string& path) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  if (!file) throw std::runtime_error("cannot open the history file " + path);
  const std::streamsize size_bytes = file.tellg();
  ByteBuffer bytes;
  file.seekg(0).read(bytes.extend(size_bytes), size_bytes);
  ByteReader reader(bytes.view());
  Records records;
  while (file && !reader.empty()) read_encoded(reader, records.emplace_back());
  if (!file || !reader.ok()) throw std::runtime_error("malformed history file " + path);
  return records;
}

}  // namespace hivegraph::faults
