#include "bulk/scanner.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>
#include <deque>

#include "base/bytes.h"
#include "base/types.h"
#include "graph/graph_service.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t partitions_per_worker = 4;
// Most lists fit into their first page. The limit grows with each further page.
constexpr uint32_t first_page_limit = 128;
constexpr uint32_t page_limit_growth_factor = 4;
// A node fails a read after 5 s, and the latency of a page can be proportional to its limit.
constexpr std::chrono::milliseconds max_latency_for_growth{500};
// Bounds of one round trip.
constexpr size_t max_requested_link_count = 32'768;
constexpr size_t max_pipeline_depth = 256;
constexpr size_t target_properties_size_bytes = 4 * mebibyte;

class ListScanner {
 public:
  ListScanner(client::Client& client, size_t worker_index, const ScanRequest& request)
      : client_(client),
        worker_index_(worker_index),
        request_(request),
        pipeline_depth_(request.with_properties ? 4 : max_pipeline_depth) {}

  void add_list(uint64_t vertex) {
    pending_lists_.push_back({vertex,
                              {.limit = first_page_limit,
                               .with_properties = request_.with_properties,
                               .with_all_links = request_.with_all_links}});
  }

  absl::Status scan_pending_lists(const BatchVisitor& visit_batch) {
    while (!pending_lists_.empty()) {
      ScanBatch batch = read_batch();
      if (request_.with_properties) adapt_pipeline_depth(batch);
      RETURN_IF_ERROR(visit_batch(batch));
    }
    return absl::OkStatus();
  }

 private:
  struct PendingList {
    uint64_t vertex = 0;
    client::PageOptions next_page;
    uint64_t scanned_link_count = 0;
    absl::flat_hash_set<uint64_t> scanned_neighbors;
  };

  client::Command build_page_command(const PendingList& list) const {
    if (request_.reads_index) {
      return {"EDGE.INDEX", request_.edge_type, std::to_string(list.vertex), list.next_page.cursor,
              std::to_string(list.next_page.limit)};
    }
    return client::Graph(client_, request_.edge_type)
        .build_page_command(request_.direction, list.vertex, list.next_page);
  }

  std::vector<client::Command> build_page_commands() const {
    std::vector<client::Command> commands;
    size_t requested_link_count = 0;
    for (const PendingList& list : pending_lists_) {
      commands.push_back(build_page_command(list));
      requested_link_count += list.next_page.limit;
      if (commands.size() == pipeline_depth_ || requested_link_count >= max_requested_link_count) {
        break;
      }
    }
    return commands;
  }

  // A retry asks for short pages, in case their size caused the failure.
  std::vector<client::Reply> read_pages() {
    std::vector<client::Command> commands = build_page_commands();
    return client_.execute_with_retries(commands, client::Retry::Always, [&] {
      for (size_t index = 0; index < commands.size(); ++index) {
        uint32_t& limit = pending_lists_[index].next_page.limit;
        limit = std::max(limit / page_limit_growth_factor, 1U);
        commands[index] = build_page_command(pending_lists_[index]);
      }
    });
  }

  ScanBatch read_batch() {
    ScanBatch batch{.client = client_, .worker_index = worker_index_};
    const auto start_time = std::chrono::steady_clock::now();
    const std::vector<client::Reply> replies = read_pages();
    const bool is_fast = std::chrono::steady_clock::now() - start_time < max_latency_for_growth;
    std::vector<PendingList> unfinished_lists;
    for (const client::Reply& reply : replies) {
      PendingList list = std::move(pending_lists_.front());
      pending_lists_.pop_front();
      client::Page page = client::decode_page(reply);
      if (request_.skips_repeated_edges) {
        std::erase_if(page.links, [&](const client::Link& link) {
          return !list.scanned_neighbors.insert(link.neighbor).second;
        });
      }
      list.scanned_link_count += page.links.size();
      batch.link_count += page.links.size();
      batch.pages.push_back({list.vertex, request_.direction, std::move(page.links),
                             list.scanned_link_count, page.is_last()});
      if (page.is_last()) continue;
      list.next_page.cursor = std::move(page.next_cursor);
      if (uint32_t& limit = list.next_page.limit; is_fast || limit < first_page_limit) {
        limit = std::min(page_limit_growth_factor * limit, graph::max_page_limit);
      }
      unfinished_lists.push_back(std::move(list));
    }
    // They continue before others start, so that few long lists are in progress.
    std::move(unfinished_lists.rbegin(), unfinished_lists.rend(),
              std::front_inserter(pending_lists_));
    return batch;
  }

  // The size of properties is not known in advance, and one page can hold 4 MiB of them.
  void adapt_pipeline_depth(const ScanBatch& batch) {
    size_t size_bytes = 1;
    for (const ScannedPage& page : batch.pages) {
      for (const client::Link& link : page.links) size_bytes += link.properties.size();
    }
    pipeline_depth_ = std::clamp(batch.pages.size() * target_properties_size_bytes / size_bytes,
                                 size_t{1}, std::min(2 * pipeline_depth_, max_pipeline_depth));
  }

  client::Client& client_;
  size_t worker_index_;
  const ScanRequest& request_;
  size_t pipeline_depth_;
  std::deque<PendingList> pending_lists_;
};

}  // namespace

VertexPage read_vertex_page(client::Client& client, const ScanRequest& request, uint64_t cursor,
                            size_t partition_index, size_t partition_count) {
  const client::Reply reply =
      client.execute({"EDGE.VERTICES", request.edge_type, get_direction_name(request.direction),
                      std::to_string(cursor), "PARTITION", std::to_string(partition_index),
                      std::to_string(partition_count)},
                     client::Retry::Always);
  VertexPage page{.next_cursor = reply.get_element(0).get_unsigned()};
  for (ByteReader reader(reply.get_element(1).get_string()); !reader.empty();) {
    page.vertices.push_back(reader.read_value<uint64_t>());
  }
  return page;
}

absl::Status scan_lists(client::Client& client, const ScanRequest& request,
                        std::span<const uint64_t> vertices, const BatchVisitor& visit_batch) {
  ListScanner scanner(client, 0, request);
  for (const uint64_t vertex : vertices) scanner.add_list(vertex);
  return scanner.scan_pending_lists(visit_batch);
}

absl::Status scan_all_lists(ClientPool& pool, const ScanRequest& request,
                            const BatchVisitor& visit_batch) {
  const size_t partition_count = partitions_per_worker * pool.size();
  std::atomic<size_t> started_count = 0;
  const BatchVisitor visit_unless_cancelled = [&](ScanBatch& batch) {
    return pool.is_cancelled() ? absl::CancelledError() : visit_batch(batch);
  };
  return pool.run_workers([&](client::Client& client, size_t worker_index) {
    ListScanner scanner(client, worker_index, request);
    for (size_t order = 0; (order = started_count++) < partition_count;) {
      // Concurrent scans span the whole key space, and so all shards.
      const size_t index = order % pool.size() * partitions_per_worker + order / pool.size();
      uint64_t cursor = 0;
      do {
        const VertexPage page = read_vertex_page(client, request, cursor, index, partition_count);
        for (const uint64_t vertex : page.vertices) scanner.add_list(vertex);
        cursor = page.next_cursor;
        RETURN_IF_ERROR(scanner.scan_pending_lists(visit_unless_cancelled));
      } while (cursor != 0);
    }
    return absl::OkStatus();
  });
}

}  // namespace hivegraph::bulk
