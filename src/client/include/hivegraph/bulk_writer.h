// Loads many edges through EDGE.ADDMANY.
#pragma once

#include <cstdint>
#include <limits>
#include <string>

#include "hivegraph/client.h"

namespace hivegraph::client {

// Makes the node use the time at which the edge arrives.
inline constexpr uint64_t unspecified_time = std::numeric_limits<uint64_t>::max();

// Sends one batch at a time, so of repeated edges the first wins. The batch size follows the
// cluster's latency. A failed batch is retried in smaller parts, even if its outcome is unknown, so
// do not remove the same edges concurrently. `client` must outlive the writer. Functions throw
// Error.
class BulkWriter {
 public:
  BulkWriter(Client& client, std::string edge_type);

  // Accepts times of more than a day ahead, such as those that a node with a wrong clock stored.
  void allow_future_times();

  // Buffers the edge, and sends the batch if it is full.
  void add_edge(uint64_t source, uint64_t target, uint64_t time_ms = unspecified_time);
  // Sends the buffered edges. The destructor does not. After an error they stay buffered, except
  // for an edge whose time the error names as invalid.
  void flush();

  // Edges that a failed attempt created are not counted.
  uint64_t get_created_count() const { return created_count_; }
  // The size of the next command, which follows the latency of earlier ones.
  size_t get_batch_edge_count() const { return batch_edge_count_; }

 private:
  // Stores a prefix of `buffer_`, and removes it.
  void send_batch();
  void set_batch_edge_count(size_t edge_count);

  Client* client_;
  Command command_;
  std::string buffer_;
  size_t batch_edge_count_ = 512;
  uint64_t created_count_ = 0;
};

}  // namespace hivegraph::client
