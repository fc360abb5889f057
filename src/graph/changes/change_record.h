// One change of the change stream. This is a stored format; see docs/changes.md.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "graph/types.h"

namespace hivegraph::graph {

enum class ChangeOperation : uint8_t {
  Add,
  Update,
  Remove,
  Put,         // Of a KV key.
  Delete,      // Likewise.
  CreateType,  // The key is the type's name.
  Purge,       // The source is the vertex, and the value describes the filters.
};

inline constexpr auto change_operation_names = std::to_array<std::string_view>(
    {"add", "update", "remove", "put", "delete", "createtype", "purge"});

constexpr bool is_edge_operation(ChangeOperation operation) {
  return operation <= ChangeOperation::Remove;
}

// A version is a hybrid clock: the commit time in Unix milliseconds, followed by a counter.
inline constexpr int version_counter_bit_count = 20;

constexpr uint64_t get_commit_time_ms(uint64_t version) {
  return version >> version_counter_bit_count;
}

// The fields of a record that have no fixed size.
struct ChangeDetails {
  std::string_view origin;
  std::string_view value;           // The properties of an edge, or the value of a key.
  std::string_view previous_value;  // Only of an edge.
  std::string_view key;

  // The encoding is empty if all fields are.
  std::string encode_details() const;
  static ChangeDetails parse_details(std::string_view bytes);
  bool operator==(const ChangeDetails&) const = default;
};

struct ChangeRecord {
  ChangeOperation operation{};
  uint64_t version = 0;
  EdgeId edge;
  uint64_t time_ms = 0;      // Of the edge.
  std::string_view details;  // An encoded ChangeDetails.

  void append_to(std::string& output) const;
  // Fails `input` if it does not start with a record.
  static ChangeRecord read_record(ByteReader& input);

  // The key in whose shard the change was made. Changes are ordered for each such key.
  std::string get_source_key() const;
};

}  // namespace hivegraph::graph
