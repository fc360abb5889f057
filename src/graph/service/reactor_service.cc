#include "graph/service/reactor_service.h"

#include "base/codec.h"
#include "base/mix_bits.h"
#include "graph/bulk/bulk_service.h"
#include "graph/changes/change_service.h"
#include "graph/digest.h"
#include "graph/service/bulk_pacer.h"
#include "graph/service/degree_reader.h"
#include "graph/service/edge_reader.h"
#include "graph/service/edge_writer.h"
#include "graph/service/list_description.h"
#include "graph/service/list_intersection.h"
#include "graph/service/list_merge.h"
#include "graph/service/property_page_reader.h"
#include "graph/service/type_claims.h"
#include "graph/service/vertex_page_filter.h"

namespace hivegraph::graph {
namespace {

constexpr uint32_t max_vertex_page_limit = 1'000'000;

// Returns a callback that passes `convert(value)`, or the error, to `on_done`.
template <typename T, typename Convert>
auto map_result(ResultCallback<T> on_done, Convert convert) {
  return [on_done = std::move(on_done), convert](const auto& result) mutable {
    on_done(result.ok() ? absl::StatusOr<T>(convert(*result)) : result.status());
  };
}

template <typename T>
ResultCallback<T> discard_value(Callback<const absl::Status&> on_done) {
  return [on_done = std::move(on_done)](const absl::StatusOr<T>& result) mutable {
    on_done(result.status());
  };
}

// Returns what follows the record of a WriteCommand with conditions.
std::string format_conditional_suffix(const WriteConditions& conditions,
                                      std::string_view properties) {
  ByteBuffer encoded;
  append_conditions(conditions, encoded);
  ByteBuffer suffix;
  suffix.append_string(encoded.view());
  return std::string(suffix.view()).append(properties);
}

// Validates the arguments of each operation and passes it to its component.
class ReactorService final : public GraphService {
 public:
  explicit ReactorService(ReactorContext& context)
      : context_(context),
        writer_(context),
        bulk_pacer_(context, writer_),
        fetcher_(context),
        pages_(fetcher_, context.router.get_routes()),
        property_pages_(context, fetcher_, pages_),
        degrees_(context, fetcher_),
        merge_limiter_(context.reactor) {}

  void add_edge(const EdgeId& edge, uint64_t time_ms, std::optional<std::string_view> properties,
                const kv::WriteOptions& options, ResultCallback<bool> on_done) override {
    const std::string_view bytes = properties.value_or("");
    if (!validate_add(time_ms, bytes, on_done)) return;
    write_edge({.is_add = 1, .has_properties = static_cast<uint8_t>(properties.has_value())}, edge,
               time_ms, bytes, options, std::move(on_done));
  }

  void remove_edge(const EdgeId& edge, const kv::WriteOptions& options,
                   ResultCallback<bool> on_done) override {
    write_edge({.is_add = 0}, edge, /*time_ms=*/0, {}, options, std::move(on_done));
  }

  void add_edge_if(const EdgeId& edge, uint64_t time_ms, std::optional<std::string_view> properties,
                   const WriteConditions& conditions, const kv::WriteOptions& options,
                   ResultCallback<bool> on_done) override {
    const std::string_view bytes = properties.value_or("");
    if (!validate_add(time_ms, bytes, on_done) ||
        !validate_argument("guard count", conditions.guards.size(), 0, max_guard_count, on_done) ||
        !validate_argument("max_degree", conditions.max_degree.value_or(0), 0, max_degree_limit,
                           on_done)) {
      return;
    }
    write_edge({.is_add = 1,
                .has_properties = static_cast<uint8_t>(properties.has_value()),
                .has_conditions = 1},
               edge, time_ms, format_conditional_suffix(conditions, bytes), options,
               std::move(on_done));
  }

  void remove_edge_if(const EdgeId& edge, uint64_t expected_time_ms,
                      const kv::WriteOptions& options, ResultCallback<bool> on_done) override {
    if (!validate_argument("expected_time_ms", expected_time_ms, 0, max_time_ms, on_done)) return;
    write_edge({.is_add = 0, .has_conditions = 1}, edge, expected_time_ms,
               format_conditional_suffix({.edge = EdgeCondition::SameTime}, {}), options,
               std::move(on_done));
  }

  void repair_edge(const EdgeId& edge, uint64_t time_ms, RepairAction action,
                   const kv::WriteOptions& options,
                   Callback<const absl::Status&> on_done) override {
    ResultCallback<bool> on_written = discard_value<bool>(std::move(on_done));
    if (!validate_argument("time_ms", time_ms, 0, max_time_ms, on_written)) return;
    if (action == RepairAction::Restore) {
      return restore_edge(edge, time_ms, options, std::move(on_written));
    }
    const WriteHeader header =
        action == RepairAction::FollowIndex
            ? WriteHeader{.is_repair = 1}
            : WriteHeader{.is_add = static_cast<uint8_t>(action == RepairAction::Add),
                          .overrides_loss = 1};
    write_edge(header, edge, time_ms, {}, options, std::move(on_written));
  }

  void read_integrity(const EdgeId& edge, uint64_t time_ms, MonotonicTime deadline,
                      ResultCallback<EdgeIntegrity> on_done) override {
    if (!validate_argument("time_ms", time_ms, 0, max_time_ms, on_done)) return;
    continue_integrity_read(edge, time_ms, /*copy_index=*/0, {}, deadline, std::move(on_done));
  }

  void read_losses(std::string_view key, MonotonicTime deadline,
                   ResultCallback<LossPage> on_done) override {
    context_.router.send_request(key, view_bytes(ReadKind::Losses),
                                 {kv::RequestKind::Read, kv::Priority::Interactive, deadline},
                                 map_result(std::move(on_done), decode<LossPage>));
  }

  // No repair covers the rows of a bulk load, so only the unrepaired loss keeps them from opening.
  void end_repair(std::string_view key, uint64_t loss_id, MonotonicTime deadline,
                  Callback<const absl::Status&> on_done) override {
    constexpr std::string_view conflict =
        "can have lost rows; cancel it with `hivegraph import --bulk --abort --type TYPE`, and "
        "repair again";
    auto on_checked = [=, this, key = std::string(key),
                       on_done = std::move(on_done)](const absl::Status& status) mutable {
      if (!status.ok()) return on_done(status);
      context_.router.send_request(
          key, view_bytes(WriteHeader{.step = WriteStep::EndRepair, .version = loss_id}),
          {kv::RequestKind::Write, kv::Priority::Bulk, deadline},
          discard_value<std::string_view>(std::move(on_done)));
    };
    spawn_task(bulk_service_.check_no_run(conflict, deadline), std::move(on_checked));
  }

  ChangeService& get_changes() override { return changes_; }
  BulkService& get_bulk_service() override { return bulk_service_; }

  void claim_type(EdgeType type, std::string_view name, MonotonicTime deadline,
                  ResultCallback<bool> on_done) override {
    claim_type_in_all_shards(context_.router, type, name, deadline, std::move(on_done));
  }

  void add_edges(EdgeType type, std::span<const BulkEdge> edges, const kv::WriteOptions& options,
                 ResultCallback<uint64_t> on_done) override {
    if (!validate_argument("edge count", edges.size(), 0, max_bulk_edge_count, on_done)) return;
    if (edges.empty()) {
      complete_later<uint64_t>(on_done, 0);
      return;
    }
    for (const BulkEdge& edge : edges) {
      if (!validate_argument("time_ms", edge.time_ms, 0, max_time_ms, on_done)) return;
    }
    bulk_pacer_.add_edges(type, edges, options, std::move(on_done));
  }

  void get_edge(const EdgeId& edge, size_t credit_bytes, MonotonicTime deadline,
                ResultCallback<std::optional<EdgeValue>> on_done) override {
    fetcher_.record_read(edge.get_forward_list());
    read_edge(fetcher_, edge, credit_bytes, deadline, std::move(on_done));
  }

  void get_edge_time(const EdgeId& edge, MonotonicTime deadline,
                     ResultCallback<std::optional<uint64_t>> on_done) override {
    read_edge_time(fetcher_, edge, deadline, std::move(on_done));
  }

  void check_edges(const ListId& list, std::span<const VertexId> neighbors, MonotonicTime deadline,
                   ResultCallback<std::span<const uint8_t>> on_done) override {
    if (!validate_argument("neighbor count", neighbors.size(), 1, max_exists_neighbor_count,
                           on_done)) {
      return;
    }
    fetcher_.record_read(list);
    read_neighbor_edges(fetcher_, context_.router, {list, neighbors, deadline, std::move(on_done)});
  }

  void read_page(const PageRequest& request, MonotonicTime deadline,
                 ResultCallback<Page> on_done) override {
    if (!validate_argument("limit", request.limit, 1, max_page_limit, on_done)) return;
    fetcher_.record_read(request.list);
    if (request.range.empty()) {
      complete_later<Page>(on_done, Page{});
    } else if (request.with_properties) {
      property_pages_.read_page(request, deadline, std::move(on_done));
    } else {
      pages_.read_page(request, deadline, std::move(on_done));
    }
  }

  void get_degree(const ListId& list, MonotonicTime deadline,
                  ResultCallback<uint64_t> on_done) override {
    fetcher_.record_read(list);
    degrees_.read_degree(list, deadline, std::move(on_done));
  }

  void count_links(const ListId& list, const LinkRange& range, MonotonicTime deadline,
                   ResultCallback<uint64_t> on_done) override {
    if (range.empty()) return complete_later<uint64_t>(on_done, 0);
    fetcher_.record_read(list);
    degrees_.count_links(list, range, deadline, std::move(on_done));
  }

  void merge_lists(const MergeRequest& request, MonotonicTime deadline,
                   ResultCallback<MergePage> on_done) override {
    if (validate_argument("limit", request.limit, 1, max_page_limit, on_done) &&
        validate_argument("vertex count", request.vertices.size(), 1, max_merge_vertex_count,
                          on_done)) {
      for (const VertexId vertex : request.vertices) {
        fetcher_.record_read({request.type, request.direction, vertex});
      }
      read_merge_page(context_.router, merge_limiter_, request, deadline, std::move(on_done));
    }
  }

  void intersect_lists(const IntersectionRequest& request, MonotonicTime deadline,
                       ResultCallback<IntersectionPage> on_done) override {
    if (!validate_argument("limit", request.limit, 1, max_page_limit, on_done)) return;
    for (const ListId& list : request.lists) fetcher_.record_read(list);
    read_intersection_page({fetcher_, pages_, context_.router}, request, deadline,
                           std::move(on_done));
  }

  void get_scan_ranges(const ListId& list, const LinkRange& range, uint32_t range_count,
                       MonotonicTime deadline,
                       ResultCallback<std::vector<LinkRange>> on_done) override {
    if (!validate_argument("range_count", range_count, 1, max_scan_range_count, on_done)) return;
    if (range.empty())
      return complete_later<std::vector<LinkRange>>(on_done, std::vector<LinkRange>());
    describe_list(fetcher_, context_.router.get_routes(), list, range,
                  samples_per_scan_range * range_count, deadline,
                  map_result(std::move(on_done), [=](const ListDescription& description) {
                    return divide_list(description, range, range_count);
                  }));
  }

  void locate_list(const ListId& list, MonotonicTime deadline,
                   ResultCallback<std::vector<SubPartition>> on_done) override {
    describe_list(fetcher_, context_.router.get_routes(), list, {}, /*sample_count=*/0, deadline,
                  map_result(std::move(on_done), [](const ListDescription& description) {
                    std::vector<SubPartition> parts;
                    for (const auto& part : description) parts.push_back(part.sub_partition);
                    return parts;
                  }));
  }

  void list_vertices(const VertexPageRequest& request, MonotonicTime deadline,
                     ResultCallback<VertexPage> on_done) override {
    const uint64_t index = request.partition_index;
    const uint64_t count = request.partition_count;
    if (!validate_argument("limit", request.limit, 1, max_vertex_page_limit, on_done) ||
        !validate_argument("partition_count", count, 1, UINT32_MAX, on_done) ||
        !validate_argument("partition_index", index, 0, count - 1, on_done)) {
      return;
    }
    VertexScanRequest scan{.direction = request.direction,
                           .type = request.type,
                           .limit = request.limit,
                           .includes_all_types = request.includes_all_types ? 1U : 0U,
                           .first_hash = get_partition_start(index, count),
                           .last_hash = get_partition_start(index + 1, count) - 1};
    if (request.cursor != 0) {
      if (!validate_argument("cursor", request.cursor, scan.first_hash, scan.last_hash, on_done))
        return;
      scan.first_hash = request.cursor;
    }
    auto on_reply = [=, this, on_done = std::move(on_done)](const auto& reply) mutable {
      if (!reply.ok()) return on_done(reply.status());
      absl::StatusOr<VertexPage> page = decode<VertexPage>(*reply);
      if (!page.ok() || request.includes_empty_lists) return on_done(page);
      remove_empty_lists(pages_, *std::move(page), deadline, std::move(on_done));
    };
    context_.router.send_request(scan.get_first_section().get_start_key(), view_bytes(scan),
                                 {kv::RequestKind::Read, kv::Priority::Bulk, deadline},
                                 std::move(on_reply));
  }

  void read_digest(const DigestRequest& request, MonotonicTime deadline,
                   ResultCallback<DigestPage> on_done) override {
    context_.router.send_request(request.cursor.key,
                                 std::string(view_bytes(ReadKind::Digest)) + encode(request),
                                 {kv::RequestKind::Read, kv::Priority::Bulk, deadline},
                                 map_result(std::move(on_done), decode<DigestPage>));
  }

  void read_index(const EdgeId& first_edge, uint32_t limit, MonotonicTime deadline,
                  ResultCallback<Page> on_done) override {
    if (!validate_argument("limit", limit, 1, max_page_limit, on_done)) return;
    ReadRequest request = ReadRequest::for_edge(ReadKind::Index, first_edge);
    request.limit = static_cast<uint16_t>(limit);
    const auto parse_page = [](std::string_view bytes) {
      const ReadReply reply(bytes);
      Page page{.reversed_links = LinkSpan(reply.body)};
      if (reply.next) page.remaining_range = LinkRange{.newest = *reply.next};
      return page;
    };
    context_.router.send_request(request.get_key().view(), view_bytes(request),
                                 {kv::RequestKind::Read, kv::Priority::Bulk, deadline},
                                 map_result(std::move(on_done), parse_page));
  }

  std::vector<HotList> get_hot_lists(size_t max_list_count) override {
    return fetcher_.get_hot_lists(max_list_count);
  }

  std::vector<HotList> get_write_hot_lists(size_t max_list_count) override {
    write_rates_.advance_window(context_.reactor.get_time());
    std::vector<HotList> lists = write_rates_.estimate_busiest_lists(max_list_count);
    for (HotList& entry : lists) {
      entry = {.list = entry.list, .writes_per_second = entry.reads_per_second};
    }
    return lists;
  }

  GraphStatistics get_statistics() const override { return context_.statistics; }

 private:
  void continue_integrity_read(const EdgeId& edge, uint64_t time_ms, size_t copy_index,
                               EdgeIntegrity result, MonotonicTime deadline,
                               ResultCallback<EdgeIntegrity> on_done) {
    if (copy_index == result.size()) return on_done(result);
    const Key key = get_edge_key(edge, time_ms, static_cast<SectionKind>(copy_index));
    auto on_losses = [=, this,
                      on_done = std::move(on_done)](const absl::StatusOr<LossPage>& page) mutable {
      if (!page.ok()) return on_done(page.status());
      result[copy_index] = get_integrity(page->losses, key.view());
      continue_integrity_read(edge, time_ms, copy_index + 1, result, deadline, std::move(on_done));
    };
    read_losses(key.view(), deadline, std::move(on_losses));
  }

  // Tells the index entry whether the reverse link exists.
  void restore_edge(const EdgeId& edge, uint64_t time_ms, const kv::WriteOptions& options,
                    ResultCallback<bool> on_done) {
    const kv::WriteDeadline deadline = options.deadline;
    auto on_page = [=, this, origin = std::string(options.origin),
                    on_done = std::move(on_done)](const absl::StatusOr<Page>& page) mutable {
      if (!page.ok()) return on_done(page.status());
      write_edge({.is_add = static_cast<uint8_t>(page->size()), .is_repair = 1}, edge, time_ms, {},
                 {deadline, origin}, std::move(on_done));
    };
    const Link link{time_ms, edge.source};
    pages_.read_page({edge.get_reverse_list(), {link, link}, 1},
                     deadline.get_time(context_.reactor.get_time(), context_.endpoint),
                     std::move(on_page));
  }

  bool validate_add(uint64_t time_ms, std::string_view properties, ResultCallback<bool>& on_done) {
    return validate_argument("time_ms", time_ms, 0, max_time_ms, on_done) &&
           validate_argument("properties size", properties.size(), 0, max_properties_size_bytes,
                             on_done);
  }

  void sample_write(const EdgeId& edge) {
    const uint64_t period = context_.options.read_sampling_period;
    writes_until_sample_ = compute_sampling_interval(period, mix_bits(++write_sample_count_));
    for (const ListId& list : {edge.get_forward_list(), edge.get_reverse_list()}) {
      write_rates_.add_events(list, period, context_.reactor.get_time());
    }
  }

  void write_edge(WriteHeader header, const EdgeId& edge, uint64_t time_ms,
                  std::string_view properties, const kv::WriteOptions& options,
                  ResultCallback<bool> on_done) {
    if (--writes_until_sample_ == 0) sample_write(edge);
    header.type = edge.type;
    const EdgeRecord record{edge.source, edge.target, time_ms};
    writer_.write_edges(
        header, {&record, 1}, properties, kv::Priority::Interactive, options,
        EdgeWriter::Completion(std::in_place_type<ResultCallback<bool>>, std::move(on_done)));
  }

  // Consumes `on_done`.
  template <typename T>
  void complete_later(ResultCallback<T>& on_done, absl::StatusOr<T> result) {
    context_.reactor.defer(
        Phase::Process,
        [on_done = std::move(on_done), result = std::move(result)]() mutable { on_done(result); });
  }

  // Consumes `on_done` and returns false if `value` is out of range.
  template <typename T>
  bool validate_argument(std::string_view name, uint64_t value, uint64_t min_value,
                         uint64_t max_value, ResultCallback<T>& on_done) {
    if (value >= min_value && value <= max_value) return true;
    complete_later<T>(on_done,
                      absl::InvalidArgumentError(fmt::format("{} must be in [{}, {}], got {}", name,
                                                             min_value, max_value, value)));
    return false;
  }

  ReactorContext& context_;
  ChangeService changes_{context_};
  BulkService bulk_service_{context_};
  EdgeWriter writer_;
  BulkPacer bulk_pacer_;
  Fetcher fetcher_;
  PageReader pages_;
  PropertyPageReader property_pages_;
  DegreeReader degrees_;
  QueryLimiter merge_limiter_;
  uint64_t writes_until_sample_ = 1;
  uint64_t write_sample_count_ = 0;
  RateMeter write_rates_;
};

}  // namespace

std::unique_ptr<GraphService> create_reactor_service(ReactorContext& context) {
  return std::make_unique<ReactorService>(context);
}

}  // namespace hivegraph::graph
