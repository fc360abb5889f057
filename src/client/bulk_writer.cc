#include "hivegraph/bulk_writer.h"

#include <algorithm>
#include <array>
#include <optional>

#include "base/bytes.h"

namespace hivegraph::client {
namespace {

using PackedEdge = std::array<uint64_t, 3>;

constexpr size_t packed_argument_index = 2;
constexpr size_t min_batch_edge_count = 64;
constexpr size_t max_batch_edge_count = 8192;
// Far below the 5 s after which a node fails a write.
constexpr std::chrono::milliseconds target_latency{500};
// The full batches of many writers to one list can keep expiring in its shard's queue.
constexpr size_t failure_batch_divisor = 8;

std::optional<size_t> find_invalid_edge(const Reply& reply) {
  constexpr std::string_view prefix = "ERR time of edge ";
  if (reply.type != ReplyType::Error || !reply.text.starts_with(prefix)) return std::nullopt;
  return std::stoul(reply.text.substr(prefix.size()));
}

}  // namespace

BulkWriter::BulkWriter(Client& client, std::string edge_type)
    : client_(&client), command_{"EDGE.ADDMANY", std::move(edge_type), ""} {}

void BulkWriter::allow_future_times() { command_.resize(packed_argument_index + 2, "ALLOWFUTURE"); }

void BulkWriter::add_edge(uint64_t source, uint64_t target, uint64_t time_ms) {
  buffer_ += view_bytes(PackedEdge{source, target, time_ms});
  if (buffer_.size() >= batch_edge_count_ * sizeof(PackedEdge)) flush();
}

void BulkWriter::flush() {
  while (!buffer_.empty()) send_batch();
}

void BulkWriter::send_batch() {
  std::chrono::steady_clock::time_point start_time;
  const auto prepare_attempt = [&] {
    command_[packed_argument_index].assign(buffer_, 0, batch_edge_count_ * sizeof(PackedEdge));
    start_time = std::chrono::steady_clock::now();
  };
  prepare_attempt();
  const std::vector<Reply> replies =
      client_->execute_with_retries({&command_, 1}, Retry::Always, [&] {
        set_batch_edge_count(batch_edge_count_ / failure_batch_divisor);
        prepare_attempt();
      });
  if (const std::optional<size_t> index = find_invalid_edge(replies.front())) {
    buffer_.erase(*index * sizeof(PackedEdge), sizeof(PackedEdge));
  }
  replies.front().throw_if_error();
  created_count_ += replies.front().get_unsigned();
  buffer_.erase(0, command_[packed_argument_index].size());
  const auto latency = std::chrono::steady_clock::now() - start_time;
  if (latency > 2 * target_latency) set_batch_edge_count(batch_edge_count_ / 2);
  if (latency < target_latency / 2) set_batch_edge_count(batch_edge_count_ * 2);
}

void BulkWriter::set_batch_edge_count(size_t edge_count) {
  batch_edge_count_ = std::clamp(edge_count, min_batch_edge_count, max_batch_edge_count);
}

}  // namespace hivegraph::client
