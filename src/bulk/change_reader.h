// Typed reads of the change stream, for the subcommands that follow it.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "bulk/edge_record.h"
#include "graph/changes/change_record.h"
#include "hivegraph/client.h"

namespace hivegraph::bulk {

using graph::ChangeOperation;

// One record of docs/changes.md. It owns none of its strings.
struct Change {
  ChangeOperation operation{};
  uint64_t commit_time_ms = 0;
  TimedEdge edge;          // The source is also the vertex of a purge.
  std::string_view name;   // The edge type, or the key of a put or a delete.
  std::string_view value;  // The new properties, the key's value or the purge's filters.
  uint64_t version = 0;
  std::string_view origin;
  std::string_view previous_properties;
};

// Returns one field of CHANGES.INFO.
uint64_t read_stream_field(client::Client& client, std::string_view name);

// Returns a positive commit time that no acknowledged or visible change exceeds. It depends on no
// clock of this machine.
uint64_t read_latest_commit_time_ms(client::Client& client);

// Follows one cursor until it has returned every change up to a commit time. The last pages can
// hold later changes too, which the next cursor has passed. Not thread-safe.
class ChangeReader {
 public:
  // With an `end_time_ms` of UINT64_MAX, it neither finishes nor times out.
  ChangeReader(std::string cursor, uint64_t end_time_ms)
      : cursor_(std::move(cursor)), end_time_ms_(end_time_ms) {}

  // The changes are valid until the next call, and can be none. Returns NotFound if the cursor has
  // expired, and DeadlineExceeded after a minute at the end of the stream before `end_time_ms`.
  absl::StatusOr<std::vector<Change>> read_page(client::Client& client);

  // Follows the last page.
  const std::string& get_cursor() const { return cursor_; }
  uint64_t get_resolved_time_ms() const { return resolved_time_ms_; }
  bool is_finished() const { return resolved_time_ms_ >= end_time_ms_; }

 private:
  std::string cursor_;
  uint64_t end_time_ms_;
  uint64_t resolved_time_ms_ = 0;
  std::chrono::steady_clock::duration wait_duration_{};  // Of the reads since the last backlog.
  client::Reply page_;
};

}  // namespace hivegraph::bulk
