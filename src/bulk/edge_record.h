#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "hivegraph/bulk_writer.h"

namespace hivegraph::bulk {

using client::unspecified_time;

struct TimedEdge {
  uint64_t source = 0;
  uint64_t target = 0;
  uint64_t time_ms = unspecified_time;

  bool operator==(const TimedEdge&) const = default;
};

struct EdgeRecord {
  TimedEdge edge;
  std::string_view properties;
};

// What becomes of an edge that has several records. The first time always wins.
enum class RepeatedEdges : uint8_t {
  // The last non-empty properties win, as with sequential EDGE.ADD commands.
  Merge,
  // A record with another time is another version of the edge, so its properties are ignored.
  KeepFirstVersion,
};

// The encoding of an edge in the loader's queues and in backup files.
inline void append_edge_record(const EdgeRecord& record, ByteBuffer& buffer) {
  buffer.append_value(record.edge);
  buffer.append_string(record.properties);
}

inline size_t get_encoded_size(const EdgeRecord& record) {
  return sizeof(TimedEdge) + sizeof(uint32_t) + record.properties.size();
}

inline EdgeRecord read_edge_record(ByteReader& reader) {
  return {reader.read_value<TimedEdge>(), reader.read_string()};
}

}  // namespace hivegraph::bulk
