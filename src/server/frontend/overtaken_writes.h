// Lets pipelined pages of a list be read before earlier writes of that list have started, and adds
// those writes' results to them afterwards. See journal/overtaking-pages.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "graph/types.h"

namespace hivegraph::server {

class ClaimSet;

// An edge as a write has left it.
struct WrittenEdge {
  graph::EdgeId edge;
  std::optional<uint64_t> time_ms;  // Nullopt if it is absent.
};

// Nullopt if the write was not applied. An error if the state of its edge is unknown.
using WriteResult = absl::StatusOr<std::optional<WrittenEdge>>;

// Consecutive writes of one list, in request order, that start after some later pages were read.
//
// Such a page is linearizable for each edge, and in request order. It shows an edge that no earlier
// one of these writes changed as it was read, which was before any later write started. It shows
// any other edge as the last earlier write left it, which was after the page had arrived.
class WriteRound {
 public:
  explicit WriteRound(size_t write_count) : results_(write_count) {}

  void finish_write(size_t index, WriteResult result);
  // Runs `on_done`, possibly inside this call, once the first `write_count` writes have finished.
  void wait_for_writes(size_t write_count, Callback<> on_done);
  // Applies the first `write_count` writes to `links`, which are of `list` and newest first.
  // Adds no link that is older than `oldest`.
  absl::Status apply_writes(size_t write_count, const graph::ListId& list, graph::Link oldest,
                            std::vector<graph::Link>& links) const;

 private:
  std::vector<std::optional<WriteResult>> results_;
  size_t finished_count_ = 0;  // The length of the finished prefix.
  std::multimap<size_t, Callback<>> waiters_;
};

// The requests of one connection that take part in a WriteRound. Not thread-safe.
class OvertakenWrites {
 public:
  // A write has the index `earlier_write_count` in its round.
  struct Position {
    std::shared_ptr<WriteRound> round;
    size_t earlier_write_count = 0;
  };

  void add_read(const ClaimSet& read, Position position) { reads_[&read] = std::move(position); }
  void add_write(const ClaimSet& write, Position position) {
    writes_[&write].push_back(std::move(position));
  }

  // Returns nullopt unless `read` has overtaken a write.
  std::optional<Position> take_read(const ClaimSet& read);
  bool is_overtaken(const ClaimSet& write) const {
    return !writes_.empty() && writes_.contains(&write);
  }
  // Only the first call for an overtaken write has an effect. It can complete pages.
  void finish_write(const ClaimSet& write, const WriteResult& result);
  // For any request that releases its claims.
  void remove_request(const ClaimSet& request) {
    if (!writes_.empty()) finish_write(request, std::nullopt);
    if (!reads_.empty()) take_read(request);
  }

 private:
  absl::flat_hash_map<const ClaimSet*, Position> reads_;
  // One for each list of the edge.
  absl::flat_hash_map<const ClaimSet*, absl::InlinedVector<Position, 2>> writes_;
};

}  // namespace hivegraph::server
