#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>

#include "graph/changes/change_messages.h"
#include "storage/rows.h"

namespace hivegraph::graph {

// The start of a segment's row. Its records follow.
struct SegmentHeader {
  uint64_t offset_bytes = 0;  // Of its first record.
  // The records of this segment and of all later ones have greater commit times.
  uint64_t resolved_time_ms = 0;
  uint64_t max_time_ms = 0;    // Of the records of this segment and of all earlier ones.
  Duration last_append_age{};  // See ChangePartition::advance_age().
};

// What a partition knows about one range of the keys whose changes it holds.
struct PartitionSource {
  std::optional<uint64_t> lineage;  // Absent until the first shipment.
  uint64_t last_sequence = 0;       // Records up to it are duplicates.
  uint64_t resolved_time_ms = 0;
  ClusterTime update_time;

  bool operator==(const PartitionSource&) const = default;
};

// One partition of the change stream: a log of records, in the order of their arrival. This is
// replicated state. The newest segment is in memory, and each earlier one is a row.
//
// Within one epoch, the log holds the changes of each key exactly once, in order and without a gap.
// Whatever could break that starts another epoch, which drops all records and ends all cursors.
class ChangePartition {
 public:
  using Source = PartitionSource;

  struct State {
    PartitionIndex index = 0;
    uint64_t epoch = 0;
    absl::btree_map<std::string, Source> sources;  // By start key. Empty without a retention.
    uint64_t complete_from_ms = 0;                 // See LocateReply.
    uint64_t first_stored_segment = 0;             // Those before `start` await their deletion.
    // These three are in ascending order. See drop_expired_records().
    PartitionPosition start;  // Of the oldest readable record.
    PartitionPosition next_start;
    PartitionPosition unexpired_start;  // The oldest position of a new cursor.
    Duration next_start_age{};          // When `next_start` was set.
    uint64_t open_segment = 0;
    SegmentHeader open_header;
    Duration first_append_age{};
    std::string open_records;
    Duration age{};
    ClusterTime age_update_time;
  };

  struct Segment {
    SegmentHeader header;
    std::string_view records;  // Valid until the next read of a row.

    uint64_t get_end_offset() const { return header.offset_bytes + records.size(); }
  };

  explicit ChangePartition(State state) : state_(std::move(state)) {}

  const State& get_state() const { return state_; }
  PartitionPosition get_end() const;
  bool is_recording() const { return !state_.sources.empty(); }
  bool has_dropped_rows() const { return state_.first_stored_segment < state_.start.segment; }

  // These seven are called during apply.

  void start_recording(uint64_t epoch, ClusterTime now);
  void stop_recording();
  // `cause` must differ between the histories that can follow one state.
  void start_epoch(uint64_t cause);
  void apply_shipment(const Shipment& shipment, size_t segment_size_bytes, ClusterTime now,
                      storage::MutationBatch& batch);
  // The retention is measured in the partition's age. That follows cluster time in steps of limited
  // size, so neither a clock that jumps nor an outage, during which no consumer can read, drops a
  // record.
  void advance_age(ClusterTime now, storage::MutationBatch& batch);
  void expire_records(const ExpireCommand& command, storage::MutationBatch& batch);
  // An expired record stays readable for one to two grace periods, or while one to two times the
  // grace bytes expire, unless the partition exceeds its size limit. Otherwise the next expiry
  // would end a cursor from the oldest record before its consumer could get ahead.
  void drop_expired_records(const ChangeRetention& retention);

  // These three are for a leader, and return nullopt while a row loads.

  std::optional<Segment> load_segment(uint64_t number, storage::RowReader& rows) const;
  std::optional<LocateReply> locate_start(const LocateRequest& request,
                                          storage::RowReader& rows) const;
  std::optional<PartitionPage> read_page(const PartitionRead& read, storage::RowReader& rows) const;

 private:
  using Sources = absl::btree_map<std::string, Source>;

  // Makes both bounds of `keys` boundaries of sources, and returns those in between.
  std::pair<Sources::iterator, Sources::iterator> divide_sources(const KeyRange& keys);
  void adopt_lineage(const SourceRange& range, Source& source);
  // Stores the open segment, which must have a record, as a row.
  void close_segment(storage::MutationBatch& batch);
  void drop_all_records();
  uint64_t compute_resolved_time_ms() const;
  PartitionStatus validate_position(const PartitionRead& read) const;
  void start_later_loads(uint64_t segment, size_t size_bytes, storage::RowReader& rows) const;

  State state_;
};

}  // namespace hivegraph::graph
