#include "hivegraph/bulk_writer.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"

namespace hivegraph::client {
namespace {

using PackedEdge = std::array<uint64_t, 3>;

constexpr size_t min_batch_edge_count = 64;
constexpr size_t max_batch_edge_count = 8192;
// Far below the 5 s after which a node fails a write.
constexpr std::chrono::milliseconds target_latency{500};

}  // namespace

BulkWriter::BulkWriter(Client& client, std::string edge_type)
    : client_(&client), command_{"EDGE.ADDMANY", std::move(edge_type), ""} {}

void BulkWriter::add_edge(uint64_t source, uint64_t target, uint64_t time_ms) {
  command_.back() += view_bytes(PackedEdge{source, target, time_ms});
  if (command_.back().size() >= batch_edge_count_ * sizeof(PackedEdge)) flush();
}

void BulkWriter::flush() {
  if (command_.back().empty()) return;
  const auto start_time = std::chrono::steady_clock::now();
  created_count_ += client_->execute(command_, Retry::Always).get_unsigned();
  command_.back().clear();
  const auto latency = std::chrono::steady_clock::now() - start_time;
  if (latency > 2 * target_latency) batch_edge_count_ /= 2;
  if (latency < target_latency / 2) batch_edge_count_ *= 2;
  batch_edge_count_ = std::clamp(batch_edge_count_, min_batch_edge_count, max_batch_edge_count);
}

}  // namespace hivegraph::client
