// A connection to one node that records each request and never retries.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/connection.h"
#include "faults/recorder/protocol.h"

namespace hivegraph::faults {

// Requests that are sent as one pipeline.
struct Batch {
  std::vector<Record> records;
  ScanPosition scan_position;  // Of the one record that may have a scan ID.
  bool is_bulk = false;        // The records form one EDGE.ADDMANY.
};

// Not thread-safe.
class RecordingClient {
 public:
  // Long enough to observe a late reply.
  static constexpr std::chrono::milliseconds max_reply_timeout = 15s;

  RecordingClient(const client::ClientOptions& options, uint8_t node_index, HistoryWriter& history)
      : options_(options), node_index_(node_index), history_(history) {}

  // Returns false if the node is unreachable. Must succeed before each batch.
  bool ensure_connected();

  // Stores the replies in `batch`. If a `reply_timeout` below the maximum expires, the remaining
  // requests count as abandoned.
  void execute_batch(Batch& batch, std::chrono::milliseconds reply_timeout = max_reply_timeout);

  // Sends all but the last bytes of `batch` and closes the connection.
  void abandon_batch(Batch& batch);

 private:
  std::string encode_batch(Batch& batch) const;
  void close_connection(std::span<Record> unanswered, Outcome outcome, const std::string& error);

  const client::ClientOptions& options_;
  uint8_t node_index_;
  HistoryWriter& history_;
  std::unique_ptr<client::Connection> connection_;
};

}  // namespace hivegraph::faults
