#include "server/frontend/overtaken_writes.h"

#include <algorithm>

#include "base/sparse_table.h"

namespace hivegraph::server {

void WriteRound::finish_write(size_t index, WriteResult result) {
  results_[index] = std::move(result);
  while (finished_count_ < results_.size() && results_[finished_count_]) ++finished_count_;
  while (!waiters_.empty() && waiters_.begin()->first <= finished_count_) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
}

void WriteRound::wait_for_writes(size_t write_count, Callback<> on_done) {
  if (write_count <= finished_count_) return on_done();
  waiters_.emplace(write_count, std::move(on_done));
}

absl::Status WriteRound::apply_writes(size_t write_count, const graph::ListId& list,
                                      graph::Link oldest, std::vector<graph::Link>& links) const {
  absl::flat_hash_map<graph::VertexId, std::optional<uint64_t>> times_ms;
  times_ms.reserve(write_count);
  for (const std::optional<WriteResult>& result : std::span(results_).first(write_count)) {
    RETURN_IF_ERROR(result->status());
    const std::optional<WrittenEdge>& written = **result;
    if (!written) continue;
    const graph::EdgeId& edge = written->edge;
    const auto neighbor = list.direction == graph::Direction::Out ? edge.target : edge.source;
    // The hashes of two lists can collide.
    if (get_list_edge(list, neighbor) == edge) times_ms[neighbor] = written->time_ms;
  }
  std::erase_if(links, [&](const graph::Link& link) { return times_ms.contains(link.neighbor); });
  std::vector<graph::Link> added_links;
  for (const auto& [neighbor, time_ms] : times_ms) {
    if (time_ms && graph::Link{*time_ms, neighbor} >= oldest) {
      added_links.push_back({*time_ms, neighbor});
    }
  }
  std::ranges::sort(added_links, std::greater());
  std::vector<graph::Link> merged_links(links.size() + added_links.size());
  std::ranges::merge(links, added_links, merged_links.begin(), std::greater());
  links = std::move(merged_links);
  return absl::OkStatus();
}

std::optional<OvertakenWrites::Position> OvertakenWrites::take_read(const ClaimSet& read) {
  if (reads_.empty()) return std::nullopt;
  auto entry = reads_.extract(&read);
  if (entry.empty()) return std::nullopt;
  shrink_if_sparse(reads_);
  return std::move(entry.mapped());
}

void OvertakenWrites::finish_write(const ClaimSet& write, const WriteResult& result) {
  const auto entry = writes_.extract(&write);
  if (entry.empty()) return;
  shrink_if_sparse(writes_);
  for (const auto& [round, index] : entry.mapped()) round->finish_write(index, result);
}

}  // namespace hivegraph::server
