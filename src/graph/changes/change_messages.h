// The requests, replies and logged commands of the change stream. Each request or command is
// kv::change_message_marker, its kind and an encoded struct. The commands are a stored format.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "graph/changes/partition_keys.h"
#include "kv/change_recorder.h"

namespace hivegraph::graph {

// The cluster's setting. Every shard has a copy, and keeps the greatest one that it has seen.
struct ChangeRetention {
  // Rises when recording starts or stops. It is compared first, so a shard that has stopped never
  // resumes a generation, which would then have a gap.
  uint64_t generation = 0;
  uint64_t revision = 0;   // Rises with every change.
  uint64_t seconds = 0;    // Zero records nothing.
  uint64_t max_bytes = 0;  // Of all partitions together. Zero is no limit.
  uint64_t segment_size_bytes = 0;

  bool is_enabled() const { return seconds > 0; }
  uint64_t get_partition_limit_bytes() const {
    return max_bytes == 0 ? UINT64_MAX : max_bytes / change_partition_count;
  }
  // Records expire twice this far below the limit, and stay readable for this many more bytes.
  uint64_t get_grace_bytes() const { return get_partition_limit_bytes() / 16; }
  auto operator<=>(const ChangeRetention&) const = default;
};

enum class ChangeMessageKind : uint8_t {
  Configure,  // Write and command: ConfigureCommand. Read: empty. The reply is a ConfigureReply.
  Ship,       // Write and command: Shipment. The reply is the receiver's ChangeRetention.
  Advance,    // Command: AdvanceCommand.
  Expire,     // Command: ExpireCommand.
  Locate,     // Read: LocateRequest, LocateReply.
  Read,       // Read: PartitionRead, PartitionPage.
};

struct ConfigureCommand {
  ChangeRetention retention;
};

struct ConfigureReply {
  ChangeRetention retention;
  std::string next_key;         // The end of the shard.
  uint64_t latest_time_ms = 0;  // No change of the shard has a greater commit time yet.
};

// A range of one shard's keys whose changes go to one partition.
struct SourceRange {
  static constexpr uint64_t unknown_time_ms = UINT64_MAX;

  KeyRange keys;
  PartitionIndex partition = 0;
  // Identifies the history of the range. A recovery or a restore starts another.
  uint64_t lineage = 0;
  // The partition has acknowledged all of the range's records up to this sequence number.
  uint64_t trimmed_sequence = 0;
  // No change with this commit time or a later one has been trimmed or was left unrecorded.
  uint64_t complete_from_ms = unknown_time_ms;
};

// All records of a range up to `last_sequence` that its outbox has not trimmed.
struct Shipment {
  ChangeRetention retention;
  SourceRange range;
  uint64_t last_sequence = 0;
  // Every record of the range with a greater sequence number has a greater commit time.
  uint64_t resolved_time_ms = 0;
  std::string_view entries;  // Each is a 64-bit sequence number and a record.
};

struct OutboxTrim {
  uint64_t lineage = 0;
  std::string start_key;  // Of the range.
  uint64_t last_sequence = 0;
};

// Raises the shard's clock and trims its outbox. The leader ships after it has applied.
struct AdvanceCommand {
  uint64_t generation = 0;
  uint64_t wall_time_ms = 0;
  std::vector<OutboxTrim> trims;
};

// A position between two records of a partition.
struct PartitionPosition {
  uint64_t segment = 0;
  uint64_t offset_bytes = 0;  // Counts the records of all earlier segments too.

  bool operator==(const PartitionPosition&) const = default;
};

// Hides the records before `position` from new cursors, and deletes some rows of dropped records.
struct ExpireCommand {
  PartitionIndex partition = 0;
  PartitionPosition position;  // The start of a segment.
  uint64_t max_time_ms = 0;    // The greatest commit time before `position`.
};

enum class CursorStart : uint8_t { Now, Oldest, Time };

struct LocateRequest {
  PartitionIndex partition = 0;
  CursorStart start{};
  uint64_t time_ms = 0;
  // The progress of the search for a time, from the previous reply. It counts only in its epoch.
  uint64_t epoch = 0;
  PartitionPosition position;
  uint64_t last_segment = UINT64_MAX;
};

enum class PartitionStatus : uint8_t {
  Ready,
  Disabled,     // The shard has no retention.
  Starting,     // A source has not shipped yet.
  Searching,    // The position is only a lower bound. Repeat the request with this progress.
  Expired,      // The retention has dropped records that the request needs.
  Interrupted,  // The position is of another epoch.
  Invalid,      // The position never existed.
};

struct LocateReply {
  PartitionStatus status{};
  uint64_t epoch = 0;
  PartitionPosition position;
  uint64_t resolved_time_ms = 0;  // Of the partition's end.
  uint64_t complete_from_ms = 0;  // The partition has all changes from this commit time on.
  uint64_t retained_bytes = 0;
  uint64_t last_segment = UINT64_MAX;  // The upper bound of a search.
};

struct PartitionRead {
  PartitionIndex partition = 0;
  uint64_t epoch = 0;
  PartitionPosition position;
  // With zero, the read only skips the records that it would not return.
  uint64_t max_record_count = 0;
  uint64_t max_size_bytes = 0;  // The last record can exceed it.
  uint64_t min_time_ms = 0;
  std::optional<EdgeType> type;
};

struct PartitionPage {
  PartitionStatus status{};
  PartitionPosition next_position;
  bool has_more = false;
  uint64_t record_count = 0;
  // All records from the requested position on, and from the next one on, have greater commit
  // times.
  uint64_t initial_resolved_time_ms = 0;
  uint64_t resolved_time_ms = 0;
  std::string records;
};

inline constexpr size_t change_message_header_bytes =
    kv::change_message_marker.size() + sizeof(ChangeMessageKind);

template <typename Body>
std::string format_change_message(ChangeMessageKind kind, const Body& body) {
  ByteBuffer output;
  output.append(kv::change_message_marker);
  output.append_value(kind);
  append_encoded(output, body);
  return std::string(output.view());
}

inline ChangeMessageKind get_change_message_kind(std::string_view message) {
  return load_value<ChangeMessageKind>(&message[kv::change_message_marker.size()]);
}

template <typename Body>
Body parse_change_message(std::string_view message) {
  return decode_trusted<Body>(message.substr(change_message_header_bytes));
}

}  // namespace hivegraph::graph
