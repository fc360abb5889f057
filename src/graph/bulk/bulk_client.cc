#include "graph/bulk/bulk_client.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "graph/bulk/row_batch.h"

namespace hivegraph::graph {
namespace {

constexpr Duration request_timeout = 10s;
constexpr Duration retry_delay = 100ms;
// The tasks of a walk visit random reactors, so each reactor needs several to have one always.
constexpr size_t task_count_per_reactor = 4;
constexpr size_t min_task_count = 32;

bool is_transient(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsResourceExhausted(status) ||
         absl::IsUnknown(status);
}

// Divides rows by the shards that the routes name for them.
class RowDivider {
 public:
  // By a key of one of the rows.
  using Parts = absl::btree_map<ShardId, std::pair<std::string, RowBatchBuilder>>;

  RowDivider(const kv::RouteTable& routes, EdgeType type) : routes_(routes), type_(type) {}

  // Omits the rows in `written_range`.
  Parts divide_rows(std::string_view batch, const KeyRange& written_range) && {
    visit_groups(batch, [&](const RowGroup& group) {
      const Section section = group.get_section(type_);
      if (section.is_vertex_inside(written_range)) return;
      if (part_ != nullptr && section.is_vertex_inside(range_) &&
          !section.overlaps(written_range)) {
        return part_->append_groups(group.bytes);
      }
      group.visit_rows([&](Link link, std::string_view value) {
        const Key key = get_row_key(section, link);
        if (written_range.contains(key.view())) return;
        if (part_ == nullptr || !range_.contains(key.view())) select_part(section, link);
        part_->add_row(group.kind, group.vertex_hash, link, value);
      });
    });
    return std::move(parts_);
  }

 private:
  void select_part(const Section& section, Link link) {
    const Key key = get_row_key(section, link);
    const kv::Route* route = routes_.find_route(key.view());
    range_ = route ? route->descriptor.range : KeyRange{};
    auto& [part_key, rows] = parts_[route ? route->descriptor.id : ShardId{}];
    part_key = key.view();
    part_ = &rows;
  }

  const kv::RouteTable& routes_;
  const EdgeType type_;
  Parts parts_;
  KeyRange range_;
  RowBatchBuilder* part_ = nullptr;  // That of `range_`.
};

// Divides the key space at the known boundaries.
std::vector<KeyRange> list_known_ranges(const kv::RouteTable& routes) {
  const KeyRange key_space = kv::get_key_space_range(key_space_prefix);
  std::vector<KeyRange> ranges{key_space};
  for (const kv::SharedRoute& route : routes.list_overlapping_routes(key_space)) {
    if (!route || route->descriptor.range.start <= ranges.back().start) continue;
    ranges.back().end = route->descriptor.range.start;
    ranges.push_back({route->descriptor.range.start, key_space.end});
  }
  return ranges;
}

struct TaskQueue {
  size_t count = 0;
  std::function<Task<absl::Status>(size_t)> start_task;
  Callback<absl::Status> on_done;
  size_t worker_count = 0;
  size_t next_index = 0;
  absl::Status status;
};

Task<> run_worker(std::shared_ptr<TaskQueue> queue) {
  while (queue->status.ok() && queue->next_index < queue->count) {
    const absl::Status status = co_await queue->start_task(queue->next_index++);
    queue->status.Update(status);
  }
  if (--queue->worker_count == 0) queue->on_done(queue->status);
}

}  // namespace

Task<absl::Status> BulkClient::run_tasks(
    size_t count, std::function<Task<absl::Status>(size_t)> start_task) const {
  if (count == 0) co_return absl::OkStatus();
  const size_t worker_count = std::min(
      count, std::max(task_count_per_reactor * context_.router.get_router_count(), min_task_count));
  co_return co_await await_callback<absl::Status>([&](auto on_done) {
    const auto queue =
        std::make_shared<TaskQueue>(count, std::move(start_task), std::move(on_done), worker_count);
    for (size_t index = 0; index < worker_count; ++index) spawn_task(run_worker(queue));
  });
}

Task<absl::StatusOr<std::string>> BulkClient::send_message(std::string key,
                                                           std::string payload) const {
  const BulkMessageKind kind = get_bulk_message_kind(payload);
  const bool is_write = kind <= BulkMessageKind::WriteRows;
  const bool is_control = kind < BulkMessageKind::WriteRows;
  while (true) {
    const kv::RequestOptions options{
        is_write ? kv::RequestKind::Write : kv::RequestKind::Read,
        is_control ? kv::Priority::Critical : kv::Priority::Bulk,
        std::min(deadline_, context_.reactor.get_time() + request_timeout)};
    auto reply = co_await await_callback<absl::StatusOr<std::string>>([&](auto on_done) {
      context_.router.send_request(key, payload, options, std::move(on_done));
    });
    if (!is_transient(reply.status()) || !should_retry_) co_return reply;
    co_await sleep_for(context_.reactor, retry_delay);
    if (!should_retry_()) co_return reply;
  }
}

Task<absl::Status> BulkClient::write_rows(RowsCommand command) const {
  co_return co_await write_part(command, /*key=*/"");
}

// Sends the command to the shard of `key` unless that is empty, and then divides the other rows.
Task<absl::Status> BulkClient::write_part(RowsCommand command, std::string key) const {
  KeyRange written_range;
  if (!key.empty()) {
    if (!command.is_deletion) CO_RETURN_IF_ERROR(context_.router.check_disk_space(key));
    CO_ASSIGN_OR_RETURN(written_range,
                        co_await call_shard<KeyRange>(key, BulkMessageKind::WriteRows, command));
  }
  const RowDivider::Parts parts = RowDivider(context_.router.get_routes(), command.type)
                                      .divide_rows(command.batch, written_range);
  std::vector<const RowDivider::Parts::mapped_type*> part_list;
  for (const auto& [shard, part] : parts) part_list.push_back(&part);
  co_return co_await run_tasks(part_list.size(), [&](size_t index) {
    command.batch = part_list[index]->second.get_bytes();
    return write_part(command, part_list[index]->first);
  });
}

// A reply covers the keys of its shard at that time, and each later shard of those keys inherits
// its rows and its fences. So splits and merges cannot hide a key from this walk.
Task<absl::Status> BulkClient::walk_shards(FormatStep format_step, ReceiveStep receive_step) const {
  const std::vector<KeyRange> ranges = list_known_ranges(context_.router.get_routes());
  const absl::Status status = co_await run_tasks(ranges.size(), [&](size_t index) {
    return walk_range(ranges[index], format_step, receive_step);
  });
  co_return absl::IsCancelled(status) ? absl::OkStatus() : status;
}

Task<absl::Status> BulkClient::walk_range(KeyRange range, const FormatStep& format_step,
                                          const ReceiveStep& receive_step) const {
  while (range.start < range.end) {
    CO_ASSIGN_OR_RETURN(const std::string bytes,
                        co_await send_message(range.start, format_step(range.end)));
    auto reply = decode_trusted<StepReply>(bytes);
    if (!receive_step(reply)) co_return absl::CancelledError();
    range.start = std::move(reply.next_key);
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<StepReply>> BulkClient::sum_steps(FormatStep format_step) const {
  StepReply sum;
  const absl::Status status =
      co_await walk_shards(std::move(format_step), [&](const StepReply& reply) {
        sum.has_intents |= reply.has_intents;
        sum.has_edges |= reply.has_edges;
        sum.needs_repair |= reply.needs_repair;
        sum.has_ended_run |= reply.has_ended_run;
        sum.has_passed_check |= reply.has_passed_check;
        sum.is_unsettled |= reply.is_unsettled;
        sum.records_changes |= reply.records_changes;
        sum.edge_count += reply.edge_count;
        sum.duplicate_count += reply.duplicate_count;
        std::ranges::copy(reply.long_list_hashes, std::back_inserter(sum.long_list_hashes));
        return !sum.has_edges;
      });
  if (!status.ok() && !sum.has_edges) co_return status;
  co_return sum;
}

Task<absl::StatusOr<StepReply>> BulkClient::set_fence(FenceCommand command) const {
  co_return co_await sum_steps([&](const std::string& /*end_key*/) {
    return format_bulk_message(BulkMessageKind::SetFence, command);
  });
}

Task<absl::StatusOr<StepReply>> BulkClient::run_pass(PassRequest request) const {
  co_return co_await sum_steps([&](const std::string& end_key) {
    request.end_key = end_key;
    return format_bulk_message(BulkMessageKind::RunPass, request);
  });
}

Task<absl::StatusOr<BulkClient::Layout>> BulkClient::fetch_layout() const {
  size_t unsettled_count = 0;
  absl::btree_set<std::string> keys{kv::get_key_space_range(key_space_prefix).start};
  const auto format_step = [](const std::string& /*end_key*/) {
    return format_bulk_message(BulkMessageKind::Describe, false);
  };
  const auto receive_step = [&](const StepReply& reply) {
    keys.insert(reply.next_key);
    unsettled_count += reply.is_unsettled ? 1 : 0;
    return true;
  };
  CO_RETURN_IF_ERROR(co_await walk_shards(format_step, receive_step));
  co_return Layout{{keys.begin(), keys.end()}, unsettled_count};
}

}  // namespace hivegraph::graph
