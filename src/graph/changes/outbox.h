#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "graph/changes/change_messages.h"
#include "graph/changes/change_record.h"

namespace hivegraph::graph {

// The records of one shard that no partition has acknowledged. This is replicated state.
//
// The sequence numbers of a key increase, because both halves of a split keep the counter and a
// merge takes the greater one. Records of different keys can share a number after a merge.
struct Outbox {
  struct Queue {
    SourceRange range;
    std::string entries;  // See Shipment. They are ordered by sequence number.
  };

  std::vector<Queue> queues;  // They cover the shard, in key order.
  uint64_t last_sequence = 0;

  // Replaces all queues with empty ones for `keys`.
  void reset_queues(const KeyRange& keys, uint64_t lineage);
  // Returns the number of bytes that it has added.
  size_t add_record(const ChangeRecord& record);
  void trim_queue(const OutboxTrim& trim);
  size_t count_bytes() const;

  // Returns a view of the oldest entries of `queue`, up to about `max_size_bytes`. All changes that
  // are not recorded yet must have commit times above `resolved_time_ms`.
  Shipment create_shipment(const Queue& queue, uint64_t resolved_time_ms,
                           size_t max_size_bytes) const;

  // Removes and returns the part from `key` on.
  Outbox split_at(std::string_view key);
  void append_outbox(Outbox right);
};

// One element of Shipment::entries.
struct OutboxEntry {
  uint64_t sequence = 0;
  ChangeRecord record;
  std::string_view bytes;

  std::string_view get_record_bytes() const { return bytes.substr(sizeof(sequence)); }
  // Removes the first entry of `entries`, which must have one.
  static OutboxEntry take_entry(std::string_view& entries);
};

}  // namespace hivegraph::graph
