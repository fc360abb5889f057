#include "bulk/scanner.h"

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
    pending_lists_.push_back(
        {vertex, {.limit = first_page_limit, .with_properties = request_.with_properties}});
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

  ScanBatch read_batch() {
    ScanBatch batch{.client = client_, .worker_index = worker_index_};
    for (const client::Reply& reply : execute_all(client_, build_page_commands())) {
      PendingList list = std::move(pending_lists_.front());
      pending_lists_.pop_front();
      client::Page page = client::decode_page(reply);
      list.scanned_link_count += page.links.size();
      batch.link_count += page.links.size();
      batch.pages.push_back({list.vertex, request_.direction, std::move(page.links),
                             list.scanned_link_count, page.is_last()});
      if (page.is_last()) continue;
      list.next_page.cursor = std::move(page.next_cursor);
      list.next_page.limit =
          std::min(page_limit_growth_factor * list.next_page.limit, graph::max_page_limit);
      pending_lists_.push_back(std::move(list));
    }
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

// Adds one page of a partition's vertices to `scanner`, and returns the next cursor.
uint64_t add_vertex_page(const client::Reply& reply, ListScanner& scanner) {
  for (ByteReader reader(reply.get_element(1).get_string()); !reader.empty();) {
    scanner.add_list(reader.read_value<uint64_t>());
  }
  return reply.get_element(0).get_unsigned();
}

}  // namespace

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
  const auto build_command = [&](size_t partition_index, uint64_t cursor) {
    client::Command command = {"EDGE.VERTICES", request.edge_type,
                               get_direction_name(request.direction), std::to_string(cursor)};
    command.insert(command.end(),
                   {"PARTITION", std::to_string(partition_index), std::to_string(partition_count)});
    return command;
  };
  return pool.run_workers([&](client::Client& client, size_t worker_index) {
    ListScanner scanner(client, worker_index, request);
    for (size_t order = 0; (order = started_count++) < partition_count;) {
      // Concurrent scans span the whole key space, and so all shards.
      const size_t index = order % pool.size() * partitions_per_worker + order / pool.size();
      uint64_t cursor = 0;
      do {
        cursor = add_vertex_page(
            client.execute(build_command(index, cursor), client::Retry::Always), scanner);
        RETURN_IF_ERROR(scanner.scan_pending_lists(visit_unless_cancelled));
      } while (cursor != 0);
    }
    return absl::OkStatus();
  });
}

}  // namespace hivegraph::bulk
