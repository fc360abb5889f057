#include "bulk/scanner.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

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
// A page with properties takes dependent reads within the cluster, which the ranges of a list
// overlap.
constexpr uint64_t min_divided_link_count = 30'000;
constexpr uint32_t ranges_per_list = 64;
constexpr uint32_t ranges_per_worker = 8;

struct NeighborSet {
  std::mutex mutex;
  absl::flat_hash_set<uint64_t> neighbors;
};

struct PendingList {
  uint64_t vertex = 0;
  client::PageOptions next_page;
  uint64_t scanned_link_count = 0;
  std::shared_ptr<NeighborSet> scanned_neighbors;  // By all of its ranges.
  // For a range: the time and neighbor of the last link that was read before the division.
  std::optional<std::pair<uint64_t, uint64_t>> division_link;
};

// The ranges of long lists, which any worker may scan. Thread-safe.
class RangeQueue {
 public:
  void add_range(PendingList range) {
    const std::lock_guard lock(mutex_);
    ranges_.push_back(std::move(range));
  }

  // Moves a few ranges to `output`, unless the queue has at most `kept_count`.
  bool take_ranges(size_t kept_count, std::deque<PendingList>& output) {
    const std::lock_guard lock(mutex_);
    for (; ranges_.size() > kept_count && output.size() < ranges_per_worker; ranges_.pop_front()) {
      output.push_back(std::move(ranges_.front()));
    }
    return !output.empty();
  }

 private:
  std::mutex mutex_;
  std::deque<PendingList> ranges_;
};

class ListScanner {
 public:
  ListScanner(client::Client& client, size_t worker_index, const ScanRequest& request,
              RangeQueue& ranges)
      : client_(client),
        worker_index_(worker_index),
        request_(request),
        ranges_(ranges),
        pipeline_depth_(request.with_properties ? 4 : max_pipeline_depth) {}

  void add_list(uint64_t vertex) {
    pending_lists_.push_back({vertex,
                              {.limit = first_page_limit,
                               .with_properties = request_.with_properties,
                               .with_all_links = request_.with_all_links}});
  }

  // Also scans the queued ranges beyond `kept_range_count`.
  absl::Status scan_pending_lists(const BatchVisitor& visit_batch, size_t kept_range_count = 0) {
    while (!pending_lists_.empty() || ranges_.take_ranges(kept_range_count, pending_lists_)) {
      ScanBatch batch = read_batch();
      if (request_.with_properties) adapt_pipeline_depth(batch);
      RETURN_IF_ERROR(visit_batch(batch));
    }
    return absl::OkStatus();
  }

 private:
  void remove_scanned_links(PendingList& list, std::vector<client::Link>& links) const {
    if (list.division_link) {
      std::erase_if(links, [&](const client::Link& link) {
        return std::pair(link.time_ms, link.neighbor) >= list.division_link;
      });
    }
    if (!request_.skips_repeated_edges) return;
    if (!list.scanned_neighbors) list.scanned_neighbors = std::make_shared<NeighborSet>();
    NeighborSet& scanned = *list.scanned_neighbors;
    const std::lock_guard lock(scanned.mutex);
    std::erase_if(links, [&](const client::Link& link) {
      return !scanned.neighbors.insert(link.neighbor).second;
    });
  }

  void divide_list(const PendingList& list, const client::Link& last_link) {
    for (std::string& cursor :
         client::Graph(client_, request_.edge_type)
             .get_scan_cursors(request_.direction, list.vertex, ranges_per_list)) {
      PendingList range = list;
      range.division_link = {last_link.time_ms, last_link.neighbor};
      range.scanned_link_count = 0;
      range.next_page.cursor = std::move(cursor);
      range.next_page.limit = std::min(list.next_page.limit, first_page_limit);
      ranges_.add_range(std::move(range));
    }
  }

  client::Command build_page_command(const PendingList& list) const {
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
      remove_scanned_links(list, page.links);
      list.scanned_link_count += page.links.size();
      batch.link_count += page.links.size();
      batch.pages.push_back({list.vertex, request_.direction, std::move(page.links),
                             list.scanned_link_count, page.is_last()});
      if (page.is_last()) continue;
      list.next_page.cursor = std::move(page.next_cursor);
      if (uint32_t& limit = list.next_page.limit; is_fast || limit < first_page_limit) {
        const uint32_t max_limit = list.division_link ? max_requested_link_count / ranges_per_worker
                                                      : graph::max_page_limit;
        limit = std::min(page_limit_growth_factor * limit, max_limit);
      }
      const std::vector<client::Link>& links = batch.pages.back().links;
      if (request_.with_properties && !list.division_link &&
          list.scanned_link_count >= min_divided_link_count && !links.empty()) {
        divide_list(list, links.back());
      } else {
        unfinished_lists.push_back(std::move(list));
      }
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
  RangeQueue& ranges_;
  size_t pipeline_depth_;
  std::deque<PendingList> pending_lists_;
};

client::Reply read_partition_page(client::Client& client, client::Command command,
                                  Partition partition) {
  command.insert(command.end(),
                 {"PARTITION", std::to_string(partition.index), std::to_string(partition.count)});
  return client.execute(command, client::Retry::Always);
}

// Adds a page of the partition's lists to `scanner`, and returns the next vertex hash or zero.
uint64_t add_vertex_page(client::Client& client, const ScanRequest& request, Partition partition,
                         uint64_t cursor, ListScanner& scanner) {
  if (request.vertices) {
    const std::span<const uint64_t> vertices = *request.vertices;
    auto vertex = std::ranges::lower_bound(vertices, std::max(cursor, partition.get_first_hash()),
                                           {}, mix_bits);
    const auto end = std::ranges::upper_bound(vertices, partition.get_last_hash(), {}, mix_bits);
    for (size_t count = 0; vertex != end && count < 4 * max_pipeline_depth; ++count) {
      scanner.add_list(*vertex++);
    }
    return vertex == end ? 0 : mix_bits(*vertex);
  }
  const VertexPage page = read_vertex_page(client, request, cursor, partition);
  for (const uint64_t vertex : page.vertices) scanner.add_list(vertex);
  return page.next_cursor;
}

// Calls `visit` once with each index below `partition_count`, a multiple of partitions_per_worker.
absl::Status visit_partition_indexes(
    ClientPool& pool, size_t partition_count,
    const std::function<absl::Status(client::Client&, size_t worker_index, size_t index)>& visit) {
  const size_t group_count = partition_count / partitions_per_worker;
  std::atomic<size_t> started_count = 0;
  return pool.run_workers([&](client::Client& client, size_t worker_index) {
    for (size_t order = 0; (order = started_count++) < partition_count;) {
      // Concurrent scans span the whole key space, and so all shards.
      const size_t index = order % group_count * partitions_per_worker + order / group_count;
      RETURN_IF_ERROR(visit(client, worker_index, index));
    }
    return absl::OkStatus();
  });
}

}  // namespace

VertexPage read_vertex_page(client::Client& client, const ScanRequest& request, uint64_t cursor,
                            Partition partition) {
  client::Command command = {"EDGE.VERTICES", request.edge_type,
                             get_direction_name(request.direction), std::to_string(cursor)};
  const client::Reply reply = read_partition_page(client, std::move(command), partition);
  VertexPage page{.next_cursor = reply.get_element(0).get_unsigned()};
  for (ByteReader reader(reply.get_element(1).get_string()); !reader.empty();) {
    page.vertices.push_back(reader.read_value<uint64_t>());
  }
  return page;
}

ListPage read_list_page(client::Client& client, client::Direction direction,
                        const std::string& cursor, Partition partition, bool with_hidden) {
  client::Command command = {"EDGE.LISTS", get_direction_name(direction), cursor};
  if (with_hidden) command.emplace_back("WITHHIDDEN");
  const client::Reply reply = read_partition_page(client, std::move(command), partition);
  ListPage page{.next_cursor = reply.get_element(0).get_string()};
  for (ByteReader reader(reply.get_element(1).get_string()); !reader.empty();) {
    const auto type_index = reader.read_value<uint16_t>();
    page.lists.emplace_back(type_index, reader.read_value<uint64_t>());
  }
  return page;
}

absl::Status visit_partitions(
    ClientPool& pool,
    const std::function<absl::Status(client::Client&, size_t worker_index, Partition)>& visit,
    Partition whole) {
  const size_t partition_count = partitions_per_worker * pool.size();
  return visit_partition_indexes(
      pool, partition_count, [&](client::Client& client, size_t worker_index, size_t index) {
        return visit(client, worker_index, whole.subdivide({index, partition_count}));
      });
}

absl::Status scan_lists(client::Client& client, const ScanRequest& request,
                        std::span<const uint64_t> vertices, const BatchVisitor& visit_batch) {
  RangeQueue ranges;
  ListScanner scanner(client, 0, request, ranges);
  for (const uint64_t vertex : vertices) scanner.add_list(vertex);
  return scanner.scan_pending_lists(visit_batch);
}

absl::Status scan_all_lists(ClientPool& pool, const ScanRequest& request,
                            const BatchVisitor& visit_batch) {
  ScanPosition position;
  return continue_scan(pool, request, visit_batch, position,
                       std::chrono::steady_clock::time_point::max())
      .status();
}

absl::StatusOr<bool> continue_scan(ClientPool& pool, const ScanRequest& request,
                                   const BatchVisitor& visit_batch, ScanPosition& position,
                                   std::chrono::steady_clock::time_point pause_time) {
  if (request.vertices && request.vertices->empty()) return true;
  if (position.empty()) position.resize(partitions_per_worker * pool.size());
  const BatchVisitor visit_unless_cancelled = [&](ScanBatch& batch) {
    return pool.is_cancelled() ? absl::CancelledError() : visit_batch(batch);
  };
  RangeQueue ranges;
  std::atomic<bool> has_progress = false;
  const auto scan_partition = [&](client::Client& client, size_t worker_index, size_t index) {
    ListScanner scanner(client, worker_index, request, ranges);
    const Partition partition = request.partition.subdivide({index, position.size()});
    auto& [cursor, is_finished] = position[index];
    while (!is_finished &&
           (!has_progress.exchange(true) || std::chrono::steady_clock::now() < pause_time)) {
      cursor = add_vertex_page(client, request, partition, cursor, scanner);
      is_finished = cursor == 0;
      // The last long lists are left for all workers together.
      RETURN_IF_ERROR(
          scanner.scan_pending_lists(visit_unless_cancelled, ranges_per_list * pool.size()));
    }
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(visit_partition_indexes(pool, position.size(), scan_partition));
  RETURN_IF_ERROR(pool.run_workers([&](client::Client& client, size_t worker_index) {
    return ListScanner(client, worker_index, request, ranges)
        .scan_pending_lists(visit_unless_cancelled);
  }));
  return std::ranges::all_of(position, [](const auto& entry) { return entry.second; });
}

}  // namespace hivegraph::bulk
