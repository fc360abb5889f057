#include "simulation/workloads/change_workload.h"

#include "simulation/workloads/payload.h"

namespace hivegraph::simulation {
namespace {

using enum graph::ChangeOperation;
using graph::CursorStart;

constexpr size_t max_consumer_count = 12;
// A write that has returned or expired reaches its partition within this time.
constexpr Duration delivery_timeout = settlement_timeout + 2s;
constexpr uint64_t cluster_id = 1;

bool is_transient(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsUnknown(status) ||
         absl::IsResourceExhausted(status);
}

bool is_removal(graph::ChangeOperation operation) {
  return operation == Remove || operation == Delete;
}

std::string get_source_key(const TrackedEdge& edge) {
  return graph::ChangeRecord{.edge = edge.id}.get_source_key();
}

}  // namespace

bool ChangeWorkload::Consumer::covers_key(std::string_view source_key) const {
  return std::ranges::any_of(cursor.parts, [&](const graph::ChangeCursor::Part& part) {
    return graph::get_source_range(part.partition).contains(source_key);
  });
}

Task<> ChangeWorkload::start() {
  is_started_ = true;
  drops_records_ = cluster_.draw_boolean(0.25);
  can_stop_ = cluster_.draw_boolean(0.3);
  seconds_ = drops_records_ ? draw_choice<uint64_t>(cluster_, {1, 4, 3600}) : 3600;
  max_bytes_ = drops_records_ && seconds_ == 3600 ? 64 * kibibyte : 0;
  co_await set_retention(seconds_, max_bytes_);
  last_interruption_time_ = cluster_.get_elapsed_time();
  co_await add_initial_consumers();
}

Task<> ChangeWorkload::set_retention(uint64_t seconds, uint64_t max_bytes) {
  while (true) {
    const auto outcome = co_await cluster_.send_request<bool>(
        [&](Services& services, MonotonicTime deadline, auto on_done) {
          spawn_task(services.graph.get_changes().set_retention(seconds, max_bytes, deadline),
                     [on_done = std::move(on_done)](const absl::Status& status) mutable {
                       on_done(status.ok() ? absl::StatusOr<bool>(true) : status);
                     });
        });
    if (outcome.result.ok()) co_return;
    HIVEGRAPH_CHECK(is_transient(outcome.result.status()), "setting the retention failed: {}",
                    outcome.result.status().ToString());
    count_event<"interrupted changes of the retention">();
    co_await cluster_.sleep_for({10ms, 500ms});
  }
}

Task<> ChangeWorkload::change_retention() {
  if (std::exchange(is_changing_retention_, true)) co_return;
  const bool stops_stream = can_stop_ && cluster_.draw_boolean(0.3);
  if (stops_stream) {
    count_event<"stops of the change stream">();
    last_interruption_time_ = Duration::max();
    co_await set_retention(0, 0);
  }
  co_await set_retention(seconds_ + cluster_.draw_below(2), max_bytes_);
  if (stops_stream) {
    last_interruption_time_ = cluster_.get_elapsed_time();
    const graph::CursorRequest request{2, CursorStart::Oldest, 0, true};
    std::ignore = co_await add_consumers(request, consumers_);
  }
  is_changing_retention_ = false;
}

Task<absl::Status> ChangeWorkload::add_consumers(graph::CursorRequest request,
                                                 std::list<Consumer>& consumers) {
  const auto outcome = co_await cluster_.send_request<std::vector<graph::ChangeCursor>>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        spawn_task(services.graph.get_changes().create_cursors(request, deadline),
                   std::move(on_done));
      });
  CO_RETURN_IF_ERROR(outcome.result.status());
  // The oldest record follows every write since the last interruption, unless records are dropped.
  const bool is_whole = request.start == CursorStart::Oldest && !drops_records_ &&
                        !is_interrupted_since(outcome.start_time) &&
                        !cluster_.can_refuse_edge_write(last_interruption_time_);
  for (const graph::ChangeCursor& cursor : *outcome.result) {
    consumers.push_back(
        {cursor, outcome.start_time, is_whole ? last_interruption_time_ : outcome.end_time});
  }
  co_return absl::OkStatus();
}

Task<> ChangeWorkload::add_initial_consumers() {
  const graph::CursorRequest request{draw_choice<size_t>(cluster_, {1, 2, 5}), CursorStart::Now, 0,
                                     /*includes_key_value_partition=*/true};
  const absl::Status status = co_await add_consumers(request, consumers_);
  HIVEGRAPH_CHECK(status.ok(), "a healthy cluster returns no cursors: {}", status.ToString());
  for (Consumer& consumer : consumers_) consumer.starts_empty = true;
}

Task<> ChangeWorkload::add_partition_consumers() {
  if (!is_started_) co_return;
  const graph::CursorRequest request{graph::edge_partition_count, CursorStart::Now, 0, false};
  const absl::Status status = co_await add_consumers(request, consumers_);
  HIVEGRAPH_CHECK(status.ok(), "a healthy cluster returns no cursors: {}", status.ToString());
}

Task<> ChangeWorkload::run_operation() {
  if (cluster_.draw_boolean(0.01)) co_return co_await change_retention();
  if (cluster_.draw_boolean(0.02) && consumers_.size() < max_consumer_count) {
    const graph::CursorRequest request{
        1, draw_choice(cluster_, {CursorStart::Now, CursorStart::Oldest}), 0,
        cluster_.draw_boolean(0.5)};
    const Duration request_time = cluster_.get_elapsed_time();
    const absl::Status status = co_await add_consumers(request, consumers_);
    HIVEGRAPH_CHECK(status.ok() || is_transient(status) ||
                        (absl::IsFailedPrecondition(status) && is_interrupted_since(request_time)),
                    "a request for cursors failed with {}", status.ToString());
    co_return;
  }
  Consumer& consumer = *std::next(consumers_.begin(),
                                  static_cast<ptrdiff_t>(cluster_.draw_below(consumers_.size())));
  if (consumer.is_reading || consumer.is_expired) co_return;
  co_await read_page(consumer, draw_choice<uint64_t>(cluster_, {1, 7, 40, 1000}));
}

bool ChangeWorkload::is_interrupted_since(Duration time) const {
  return time < last_interruption_time_ || cluster_.can_refuse_edge_write(time);
}

Task<std::optional<size_t>> ChangeWorkload::read_page(Consumer& consumer, uint64_t limit) {
  consumer.is_reading = true;
  const graph::ChangeRead read{
      *graph::decode_change_cursor(graph::encode_change_cursor(consumer.cursor, cluster_id),
                                   cluster_id),
      limit, draw_choice<uint64_t>(cluster_, {300, mebibyte})};
  const auto outcome = co_await cluster_.send_request<graph::ChangePage>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        spawn_task(services.graph.get_changes().read_changes(read, deadline), std::move(on_done));
      });
  consumer.is_reading = false;
  if (const absl::Status& status = outcome.result.status(); !status.ok()) {
    consumer.is_expired = absl::IsNotFound(status);
    count_event<"expired change cursors">(consumer.is_expired);
    HIVEGRAPH_CHECK(consumer.is_expired
                        ? drops_records_ || is_interrupted_since(consumer.request_time)
                        : is_transient(status),
                    "a read of changes failed with {}", status.ToString());
    co_return std::nullopt;
  }
  const graph::ChangePage& page = *outcome.result;
  HIVEGRAPH_CHECK(page.records.size() <= limit, "{} changes exceed the limit {}",
                  page.records.size(), limit);
  for (const graph::ChangeRecord& record : page.records) add_record(consumer, record);
  count_event<"streamed changes">(page.records.size());
  consumer.cursor = page.next_cursor;
  co_return page.records.size();
}

// Checks what needs no history, so this also covers the edges and keys of the RESP pipelines.
void ChangeWorkload::add_record(Consumer& consumer, const graph::ChangeRecord& record) {
  const graph::ChangeDetails details = graph::ChangeDetails::parse_details(record.details);
  const std::string name = fmt::format("change {} of {} -> {} or key '{}', with version {},",
                                       static_cast<int>(record.operation), record.edge.source,
                                       record.edge.target, details.key, record.version);
  HIVEGRAPH_CHECK(graph::get_commit_time_ms(record.version) > consumer.cursor.resolved_time_ms,
                  "{} follows the resolved time {}", name, consumer.cursor.resolved_time_ms);
  std::vector<Record>& records = consumer.records[record.get_source_key()];
  if (!records.empty()) {
    const Record& last = records.back();
    HIVEGRAPH_CHECK(record.version > last.version, "{} follows version {}", name, last.version);
    HIVEGRAPH_CHECK(
        record.operation == Put || (record.operation == Add) == is_removal(last.operation),
        "{} follows change {}", name, static_cast<int>(last.operation));
    HIVEGRAPH_CHECK(!graph::is_edge_operation(record.operation) || record.operation == Add ||
                        (record.time_ms == last.time_ms && details.previous_value == last.value),
                    "{} has another time or other previous properties than its predecessor", name);
  }
  records.push_back({record.operation, record.version, record.time_ms, std::string(details.value)});
}

// Shards can be changing even without a fault, so a read can fail.
Task<> ChangeWorkload::read_to_end(Consumer& consumer) {
  for (int failure_count = 0; !consumer.is_expired;) {
    const std::optional<size_t> record_count = co_await read_page(consumer, 1000);
    if (record_count == 0) co_return;
    if (record_count || consumer.is_expired) continue;
    HIVEGRAPH_CHECK(++failure_count < 5, "reads of changes fail without a fault");
  }
}

Task<> ChangeWorkload::check_stream() {
  if (!is_started_) co_return;
  co_await cluster_.sleep_for({2s, 2s});
  const graph::CursorRequest request{1, CursorStart::Oldest, 0, true};
  const absl::Status status = co_await add_consumers(request, consumers_);
  HIVEGRAPH_CHECK(status.ok(), "a healthy cluster returns no cursors: {}", status.ToString());
  for (Consumer& consumer : consumers_) co_await read_to_end(consumer);
  co_await check_start_time();

  for (const TrackedEdge& edge : graph_.get_edges()) {
    const auto convert_edge = [](const std::optional<graph::EdgeValue>& value) {
      return value ? Record{Add, 0, value->time_ms, std::string(value->properties)}
                   : Record{Remove};
    };
    co_await check_register(
        get_source_key(edge), fmt::format("edge {} -> {}", edge.id.source, edge.id.target),
        edge.history, [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.graph.get_edge(edge.id, kv::unlimited_credit, deadline,
                                  convert_result(std::move(on_done), convert_edge));
        });
  }
  for (const TrackedKey& key : key_values_.get_keys()) {
    const auto convert_value = [](std::optional<std::string_view> value) {
      return value ? Record{Put, 0, 0, std::string(*value)} : Record{Delete};
    };
    co_await check_register(kv::user_key_prefix + key.name, "key " + key.name, key.history,
                            [&](Services& services, MonotonicTime deadline, auto on_done) {
                              services.key_value.get_value(
                                  key.name, deadline,
                                  convert_result(std::move(on_done), convert_value));
                            });
  }

  for (const Consumer& consumer : consumers_) {
    HIVEGRAPH_CHECK(consumer.is_expired || consumer.cursor.resolved_time_ms > 0,
                    "a cursor at the end of the stream has no resolved time");
  }
  std::erase_if(consumers_, [&](const Consumer& consumer) {
    return consumer.is_expired && &consumer != &consumers_.back();
  });
}

Task<> ChangeWorkload::check_register(std::string source_key, std::string name,
                                      const History& history,
                                      SimulatedCluster::Request<Record> read_state) {
  const auto state = co_await cluster_.send_data_request<Record>(std::move(read_state));
  HIVEGRAPH_CHECK(state.result.ok(), "{} cannot be read: {}", name,
                  state.result.status().ToString());
  for (Consumer& consumer : consumers_) {
    if (!consumer.covers_key(source_key)) continue;
    const std::vector<Record>& records = consumer.records[source_key];
    std::vector<StreamedChange> changes;
    for (const auto& [operation, version, time_ms, value] : records) {
      if (erased_versions_.contains({source_key, version})) continue;
      StreamedChange& change = changes.emplace_back();
      if (!graph::is_edge_operation(operation)) {
        change.new_value = parse_payload(value);
        continue;
      }
      if (operation != Update) change.new_value = operation == Add ? time_ms : absent_value;
      change.new_properties = parse_payload(value);
    }
    const absl::Status status =
        check_streamed_changes(history, changes, {consumer.start_time, !consumer.is_expired});
    HIVEGRAPH_CHECK(status.ok(), "the changes of {} since {:.6f}: {}", name,
                    consumer.start_time / 1.0s, status.ToString());
    // This finds the loss of a write with an unknown outcome.
    if (consumer.is_expired || (records.empty() && !consumer.starts_empty)) continue;
    const Record last = records.empty() ? Record{Remove} : records.back();
    HIVEGRAPH_CHECK(is_removal(last.operation) ? is_removal(state.result->operation)
                                               : last.time_ms == state.result->time_ms &&
                                                     last.value == state.result->value,
                    "the last change of {} differs from its state", name);
  }
}

// A cursor from a time returns exactly those records of the oldest cursor that are not earlier.
Task<> ChangeWorkload::check_start_time() {
  const Consumer& oldest = consumers_.back();
  std::vector<uint64_t> versions;
  for (const auto& [key, records] : oldest.records) {
    for (const Record& record : records) versions.push_back(record.version);
  }
  if (versions.empty() || oldest.is_expired) co_return;
  const uint64_t time_ms = graph::get_commit_time_ms(draw_element(cluster_, versions));
  std::list<Consumer> consumers;
  const graph::CursorRequest request{1, CursorStart::Time, time_ms, true};
  const absl::Status status = co_await add_consumers(request, consumers);
  // Some records can precede the time from which all are present.
  if (absl::IsNotFound(status)) co_return;
  HIVEGRAPH_CHECK(status.ok(), "a cursor from a time failed with {}", status.ToString());
  co_await read_to_end(consumers.front());
  if (consumers.front().is_expired) co_return;
  count_event<"change cursors from a time">();
  auto expected = oldest.records;
  for (auto& [key, records] : expected) {
    std::erase_if(records, [&](const Record& record) {
      return graph::get_commit_time_ms(record.version) < time_ms;
    });
  }
  std::erase_if(expected, [](const auto& element) { return element.second.empty(); });
  HIVEGRAPH_CHECK(consumers.front().records == expected,
                  "the changes from time {} differ from those of the oldest cursor", time_ms);
}

// The lost writes make the histories useless. A cursor must still either expire or reach the
// current state, and it must expire if a recovered shard has keys that it covers.
Task<> ChangeWorkload::restart_after_recovery(std::vector<kv::ShardDescriptor> recovered_shards,
                                              Duration recovery_time) {
  if (!is_started_) co_return;
  co_await cluster_.sleep_for({delivery_timeout, delivery_timeout});
  last_interruption_time_ = Duration::max();
  for (Consumer& consumer : consumers_) {
    co_await read_to_end(consumer);
    count_event<"change cursors that outlast a recovery">(!consumer.is_expired);
    if (consumer.is_expired) continue;
    for (const auto& shard : recovered_shards) {
      for (const auto& part : consumer.cursor.parts) {
        HIVEGRAPH_CHECK(consumer.request_time >= recovery_time ||
                            !graph::get_source_range(part.partition).overlaps(shard.range),
                        "a cursor crosses the recovery of shard {}", shard.id);
      }
    }
    for (const TrackedEdge& edge : graph_.get_edges()) {
      const std::vector<Record>& records = consumer.records[get_source_key(edge)];
      HIVEGRAPH_CHECK(records.empty() || records.back().operation == Remove,
                      "the removal of {} -> {} is missing", edge.id.source, edge.id.target);
    }
  }
  consumers_.clear();
  // The recovered shards can have been the only ones with the last change of the retention.
  co_await set_retention(seconds_, max_bytes_);
  last_interruption_time_ = cluster_.get_elapsed_time();
  co_await add_initial_consumers();
  // Earlier records have no write in the new histories.
  std::list<Consumer> earlier;
  while (earlier.empty() || earlier.back().is_expired) {
    const graph::CursorRequest request{1, CursorStart::Oldest, 0, true};
    const absl::Status status = co_await add_consumers(request, earlier);
    HIVEGRAPH_CHECK(status.ok(), "a healthy cluster returns no cursors: {}", status.ToString());
    co_await read_to_end(earlier.back());
  }
  for (const auto& [key, records] : earlier.back().records) {
    for (const Record& record : records) erased_versions_.emplace(key, record.version);
  }
}

}  // namespace hivegraph::simulation
