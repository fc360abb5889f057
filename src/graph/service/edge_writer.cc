#include "graph/service/edge_writer.h"

#include <algorithm>

namespace hivegraph::graph {
namespace {

constexpr Duration max_busy_backoff = 8ms;
constexpr Duration max_stalled_backoff = 100ms;
// No retry starts in this last part of a write's time, where it would turn a certain failure into
// an unknown outcome.
constexpr int retry_margin_percent = 1;
// Bounds the requests of one round for the busy edges of a batch.
constexpr size_t max_single_request_count = 256;

MonotonicTime get_retry_deadline(MonotonicTime start_time, MonotonicTime deadline) {
  return deadline - (deadline - start_time) / 100 * retry_margin_percent;
}

absl::Status create_expiry_error() {
  return absl::UnavailableError("the write expired before its shards completed it");
}

absl::Status create_refusal_error() {
  return absl::FailedPreconditionError(
      "a shard of the edge or of a condition was recovered or restored, and refuses writes until "
      "`hivegraph verify --repair` has run");
}

absl::Status check_disk_space(kv::Router& router, const WriteHeader& header,
                              std::span<const EdgeRecord> records) {
  const bool can_add_data =
      (header.is_add != 0 || header.has_properties != 0) && header.is_client_write();
  if (!router.has_full_nodes() || !can_add_data) [[likely]]
    return absl::OkStatus();
  for (const EdgeRecord& record : records) {
    for (const auto kind : {SectionKind::Index, SectionKind::Forward, SectionKind::Reverse}) {
      RETURN_IF_ERROR(router.check_disk_space(record.get_key(header.type, kind).view()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

EdgeWriter::EdgeWriter(ReactorContext& context)
    : context_(context), sender_(context.reactor.generate_random()) {}

void EdgeWriter::write_edges(const WriteHeader& header, std::span<const EdgeRecord> records,
                             std::string_view properties, kv::Priority priority,
                             const kv::WriteOptions& write_options, Completion on_done) {
  const auto& [deadline, origin, callback_object] = write_options;
  Operation& operation = *operations_.acquire();
  operation.header = header;
  if (!origin.empty()) {
    operation.header.has_origin = 1;
    operation.origin.push_back(static_cast<char>(origin.size()));
    operation.origin.insert(operation.origin.end(), origin.begin(), origin.end());
  }
  if (!properties.empty()) operation.properties = properties;
  operation.start_time = context_.reactor.get_time();
  operation.deadline = deadline;
  operation.options = {kv::RequestKind::Write, priority,
                       deadline.get_time(operation.start_time, context_.endpoint)};
  operation.on_done = std::move(on_done);
  operation.callback_object = callback_object;
  const absl::Status refusal = operation.options.deadline <= operation.start_time
                                   ? absl::UnavailableError("the deadline of the write has passed")
                                   : check_disk_space(context_.router, header, records);
  if (!refusal.ok()) {
    context_.reactor.defer(Phase::Process,
                           [this, &operation, refusal] { fail_operation(operation, refusal); });
    return;
  }
  const GraphOptions& options = context_.options;
  operation.lifetime =
      priority == kv::Priority::Bulk ? options.bulk_write_lifetime : options.max_write_lifetime;
  assign_request_id(operation);
  start_round(operation, records);
}

void EdgeWriter::assign_request_id(Operation& operation) {
  operation.header.sender = sender_;
  operation.header.version = next_sequence_;
  next_sequence_ += max_bulk_edge_count;
  operation.header.expiry =
      std::min(context_.endpoint.get_cluster_time() + operation.lifetime,
               operation.deadline.get_expiry(context_.reactor.get_time(), context_.endpoint));
}

void EdgeWriter::start_round(Operation& operation, std::span<const EdgeRecord> records) {
  if (records.size() == 1) {
    send_request(operation, records);
    return;
  }
  const auto get_key = [&](const EdgeRecord& record) {
    return record.get_key(operation.header.type, SectionKind::Index);
  };
  for (const auto& [shard, group] :
       group_by_shard(context_.router.get_routes(), records, get_key)) {
    send_request(operation, group);
  }
}

void EdgeWriter::send_request(Operation& operation, std::span<const EdgeRecord> records) {
  Request* request = requests_.acquire();
  request->operation = &operation;
  request->records.assign(records.begin(), records.end());
  ++operation.round.pending_request_count;

  operation.header.edge_count = static_cast<uint32_t>(records.size());
  buffer_.clear();
  buffer_.append_value(operation.header);
  for (const EdgeRecord& record : records) buffer_.append_value(record);
  buffer_.append({operation.origin.data(), operation.origin.size()});
  buffer_.append(operation.properties);
  operation.options.callback_objects = {request, &operation, operation.callback_object};
  context_.router.send_request(
      records.front().get_key(operation.header.type, SectionKind::Index).view(), buffer_.view(),
      operation.options, [this, request](const absl::StatusOr<std::string_view>& reply) {
        Operation& owner = *request->operation;
        record_reply(*request, reply);
        requests_.release(request);
        if (--owner.round.pending_request_count == 0) finish_round(owner);
      });
}

void EdgeWriter::record_reply(const Request& request,
                              const absl::StatusOr<std::string_view>& reply) {
  Operation& operation = *request.operation;
  Round& round = operation.round;
  if (!reply.ok()) {
    round.error = reply.status();
    round.is_uncertain |= operation.was_uncertain || absl::IsUnknown(reply.status());
    round.max_backoff = max_stalled_backoff;
    operation.remaining.insert(operation.remaining.end(), request.records.begin(),
                               request.records.end());
    return;
  }
  const bool has_unknown_attempt = operation.was_uncertain || reply->front() != 0;
  for (size_t index = 0; index < request.records.size(); ++index) {
    const auto outcome = static_cast<Outcome>((*reply)[1 + index]);
    if (outcome == Outcome::Applied) ++operation.changed_count;
    if (outcome == Outcome::Applied || outcome == Outcome::Unchanged) {
      round.has_progress = true;
      continue;
    }
    if (const std::optional<size_t> condition_index = parse_rejection(outcome)) {
      round.error = create_rejection_error(*condition_index);
      continue;
    }
    if (outcome == Outcome::Refused) round.error = create_refusal_error();
    round.has_busy_edge |= outcome == Outcome::Busy;
    operation.remaining.push_back(request.records[index]);
    round.is_uncertain |= has_unknown_attempt && outcome != Outcome::Aborted;
    round.has_expired |= outcome == Outcome::Aborted || outcome == Outcome::Expired;
    if (outcome == Outcome::WrongShard) continue;
    round.max_backoff = std::max(
        round.max_backoff, outcome == Outcome::Stalled ? max_stalled_backoff : max_busy_backoff);
  }
}

void EdgeWriter::finish_round(Operation& operation) {
  const Round& round = operation.round;
  const MonotonicTime now = context_.reactor.get_time();
  if (!round.error.ok() && (!round.is_uncertain || now >= operation.options.deadline)) {
    fail_operation(operation, round.error);
    return;
  }
  if (operation.remaining.empty()) {
    std::visit(
        [&]<typename T>(ResultCallback<T>& on_done) {
          on_done(static_cast<T>(operation.changed_count));
        },
        operation.on_done);
    operations_.release(&operation);
    return;
  }
  const auto max_backoff_ns = static_cast<uint64_t>(
      std::min(round.max_backoff, 1ms + (now - operation.start_time) / 2).count());
  const Duration backoff(context_.reactor.generate_random() % (max_backoff_ns + 1));
  if (round.is_uncertain && round.has_expired) {
    fail_operation(operation, create_expiry_error());
    return;
  }
  if (!operation.retry_timer) {
    ++context_.statistics.delayed_write_count;
    operation.retry_timer =
        context_.reactor.create_timer([this, &operation] { retry_remaining(operation); });
  }
  operation.retry_timer->schedule_at(std::min(
      now + backoff,
      std::max(now, get_retry_deadline(operation.start_time, operation.options.deadline))));
}

void EdgeWriter::retry_remaining(Operation& operation) {
  const MonotonicTime now = context_.reactor.get_time();
  const MonotonicTime deadline = operation.deadline.get_time(now, context_.endpoint);
  operation.options.deadline = deadline;
  if (now >= get_retry_deadline(operation.start_time, deadline)) {
    if (operation.round.is_uncertain && now < deadline) {
      operation.retry_timer->schedule_at(deadline);
    } else {
      fail_operation(operation, create_expiry_error());
    }
    return;
  }
  operation.was_uncertain = operation.round.is_uncertain;
  if (operation.round.has_expired) operation.lifetime = context_.options.max_write_lifetime;
  const bool is_contended = operation.round.has_busy_edge && !operation.round.has_progress;
  operation.round = {};
  if (!operation.was_uncertain) assign_request_id(operation);
  const Records records = std::exchange(operation.remaining, {});
  // A shard queues only single writes behind an intent, and those would overtake a batch forever.
  const size_t single_count = is_contended ? std::min(records.size(), max_single_request_count) : 0;
  for (const EdgeRecord& record : std::span(records).first(single_count)) {
    send_request(operation, {&record, 1});
  }
  if (single_count < records.size())
    start_round(operation, std::span(records).subspan(single_count));
}

void EdgeWriter::fail_operation(Operation& operation, const absl::Status& error) {
  // Any other code would promise that no edge of the operation was written.
  const absl::Status status = operation.round.is_uncertain || operation.changed_count > 0
                                  ? absl::UnknownError(error.message())
                                  : error;
  std::visit([&](auto& on_done) { on_done(status); }, operation.on_done);
  operations_.release(&operation);
}

}  // namespace hivegraph::graph
