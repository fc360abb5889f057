#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "graph/changes/change_cursor.h"
#include "graph/changes/change_record.h"
#include "graph/reactor_context.h"
#include "runtime/task.h"

namespace hivegraph::graph {

inline constexpr uint64_t max_retention_seconds = uint64_t{10} * 365 * 24 * 3600;

struct CursorRequest {
  size_t max_cursor_count = 1;
  CursorStart start{};
  uint64_t time_ms = 0;  // For CursorStart::Time.
  bool includes_key_value_partition = false;
};

struct ChangeRead {
  ChangeCursor cursor;
  uint64_t limit = 1000;
  // Of the stored records. A page can exceed it by as much again, and by one record.
  uint64_t max_size_bytes = mebibyte;
  std::optional<EdgeType> type;  // Skips the changes of the edges of other types.
};

struct ChangePage {
  ChangeCursor next_cursor;           // With the resolved time.
  std::vector<ChangeRecord> records;  // Ordered by version.
  // The records refer to it, so a page can be moved but not copied.
  std::vector<std::unique_ptr<const std::string>> buffers;
};

struct ChangeStreamStatus {
  ChangeRetention retention;
  uint64_t retained_bytes = 0;
  uint64_t complete_from_ms = 0;  // The earliest time at which cursors can start.
  uint64_t resolved_time_ms = 0;
  uint64_t latest_time_ms = 0;  // No change that was acknowledged before the call is later.
};

// One reactor's interface to the change stream; see docs/changes.md. NotFound means that the stream
// no longer has what a cursor or a time needs. Not thread-safe.
class ChangeService {
 public:
  explicit ChangeService(ReactorContext& context) : context_(context) {}

  // After an error, some shards can have the new retention. Repeating the call completes it.
  Task<absl::Status> set_retention(uint64_t seconds, uint64_t max_bytes, MonotonicTime deadline);
  Task<absl::StatusOr<ChangeStreamStatus>> fetch_status(MonotonicTime deadline);

  // Returns FailedPrecondition without a retention.
  Task<absl::StatusOr<std::vector<ChangeCursor>>> create_cursors(CursorRequest request,
                                                                 MonotonicTime deadline);
  Task<absl::StatusOr<ChangePage>> read_changes(ChangeRead read, MonotonicTime deadline);
  // Returns at `end_time`, or earlier if read_changes() can return a record or an error, or if
  // `is_cancelled` returns true.
  Task<> wait_for_changes(ChangeRead read, MonotonicTime end_time,
                          std::function<bool()> is_cancelled);

  // These two add a record that no write causes, unless the cluster has no retention.
  void record_type(std::string_view name, const kv::WriteOptions& options,
                   Callback<const absl::Status&> on_done);
  void record_purge(VertexId vertex, std::string_view filters, const kv::WriteOptions& options,
                    Callback<const absl::Status&> on_done);

 private:
  struct Request {
    std::string key;
    std::string payload;
  };
  // A poll that has found nothing, or is in flight, stands for every waiter at its position. So the
  // load on a partition does not grow with the number of blocked requests.
  struct Poll {
    ChangeCursor::Part part;
    MonotonicTime end_time;
    bool has_news = false;  // It found a record or an error, so every waiter polls by itself.
  };
  using Replies = absl::StatusOr<std::vector<std::string>>;

  Task<absl::Status> announce_record(ChangeRecord record, std::string details,
                                     kv::WriteDeadline deadline, std::string origin);
  // Sends them concurrently, and returns the first error if there is one.
  Task<Replies> send_requests(std::vector<Request> requests, kv::RequestKind kind,
                              MonotonicTime deadline);
  // Sends `retention` to every shard, and returns the greatest retention and latest time that they
  // have.
  Task<absl::StatusOr<ChangeStreamStatus>> exchange_retention(ChangeRetention retention,
                                                              kv::RequestKind kind,
                                                              MonotonicTime deadline);
  // Stops the recording in each shard that answers, so that a full outbox refuses no more writes.
  Task<> stop_available_shards(MonotonicTime deadline);
  Task<> stop_range(KeyRange range, MonotonicTime deadline);
  // Waits until the partitions have started.
  Task<absl::StatusOr<std::vector<LocateReply>>> locate_starts(CursorRequest request,
                                                               MonotonicTime deadline);
  // Reads the parts of the cursor that have `indexes`, each with the limits of `read`.
  Task<absl::StatusOr<std::vector<PartitionPage>>> read_partitions(ChangeRead read,
                                                                   std::vector<size_t> indexes,
                                                                   MonotonicTime deadline);

  // Returns the indexes of the parts of `cursor` that no recent poll covers.
  std::vector<size_t> start_polls(const ChangeCursor& cursor);

  ReactorContext& context_;
  std::array<Poll, change_partition_count> last_polls_;
};

}  // namespace hivegraph::graph
