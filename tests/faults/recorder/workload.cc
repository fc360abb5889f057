#include "faults/recorder/workload.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "simulation/checkers/linearizability.h"

namespace hivegraph::faults {
namespace {

constexpr uint64_t max_batch_size = 96;
constexpr uint64_t max_ordered_batch_size = 12;
constexpr uint64_t batches_per_bulk_batch = 8;
constexpr uint64_t edge_writes_per_condition = 6;
constexpr uint64_t hub_writes_per_deadline = 16;
// Near the latency of a write and of a failover, so that deadlines pass at each of their steps.
constexpr std::array<uint32_t, 2> max_write_timeouts_ms = {30, 2000};
constexpr uint64_t max_range_count = 12;
// The cost of the linearizability search is exponential in this number.
constexpr uint8_t max_unsettled_write_count = 8;
constexpr uint64_t max_hub_tail_time = 1'000'000;
constexpr Duration hub_phase_duration = 8s;

}  // namespace

Workload::Workload(uint64_t seed)
    : random_(seed),
      unsettled_write_counts_(data_.registers.size()),
      last_values_(data_.registers.size(), 1) {
  for (const uint32_t hub : data_.hubs) {
    for (const Duration page_interval : {5ms, 50ms, 500ms}) {
      scans_.push_back({hub, page_interval, ++last_scan_id_});
    }
  }
}

Batch Workload::create_batch(Role role, uint8_t node_index) {
  const std::scoped_lock lock(mutex_);
  now_ = get_monotonic_time();
  auto& unsettled = registers_by_settlement_time_;
  while (!unsettled.empty() && unsettled.begin()->first < now_) {
    --unsettled_write_counts_[unsettled.extract(unsettled.begin()).mapped()];
  }

  if (role == Role::Mixed && draw_below(batches_per_bulk_batch) == 0) {
    if (Batch batch = create_bulk_batch(); !batch.records.empty()) return batch;
  }
  Batch batch;
  const size_t size =
      1 + draw_below(role == Role::Ordered ? max_ordered_batch_size : max_batch_size);
  for (size_t position = 1; position <= size; ++position) {
    Record record = create_request(role, node_index);
    if (record.is_write() && unsettled_write_counts_[record.subject] == max_unsettled_write_count) {
      record = create_read(record.subject);
    }
    if (record.is_write() && !data_.registers[record.subject].is_key() &&
        draw_below(edge_writes_per_condition) == 0) {
      add_condition(
          record, role == Role::Ordered ? data_.private_registers[node_index] : data_.small_edges);
    }
    if (record.is_write()) ++unsettled_write_counts_[record.subject];
    if (role == Role::Ordered) record.pipeline_position = position;
    batch.records.push_back(std::move(record));
  }
  if (role == Role::Mixed) add_scan_page(batch);
  return batch;
}

void Workload::finish_batch(const Batch& batch) {
  const std::scoped_lock lock(mutex_);
  for (const Record& record : batch.records) {
    if (record.scan_id != 0) {
      Scan& scan = *std::ranges::find(scans_, record.scan_id, &Scan::id);
      scan.position = batch.scan_position;
      scan.next_page_time = record.end_time + scan.page_interval;
      if (scan.position.cursor == "0") scan.id = ++last_scan_id_;
    } else if (record.is_write() && record.has_unknown_outcome()) {
      registers_by_settlement_time_.emplace(record.start_time + simulation::settlement_timeout,
                                            record.subject);
    } else if (record.is_write()) {
      --unsettled_write_counts_[record.subject];
      if (record.result == 1 && record.value != 0) last_values_[record.subject] = record.value;
    }
  }
}

uint32_t Workload::allocate_scan_id() {
  const std::scoped_lock lock(mutex_);
  return ++last_scan_id_;
}

uint32_t Workload::draw_uniform(std::span<const uint32_t> values) {
  return values[draw_below(values.size())];
}

// A log-uniform rank approximates a Zipf distribution of exponent 1.
uint32_t Workload::draw_skewed(std::span<const uint32_t> values) {
  const double rank = std::pow(values.size(), std::uniform_real_distribution()(random_));
  return values[static_cast<size_t>(rank) - 1];
}

// Keeps those requests of a mixed batch that EDGE.ADDMANY can express.
Batch Workload::create_bulk_batch() {
  Batch batch{.is_bulk = true};
  for (uint64_t count = draw_below(max_batch_size); count > 0; --count) {
    Record record = create_request(Role::Mixed, /*node_index=*/0);
    if (record.action != Action::Add || record.properties != 0) continue;
    // Every error leaves these writes unsettled, so half of the bound is reserved for others.
    if (unsettled_write_counts_[record.subject] >= max_unsettled_write_count / 2) continue;
    ++unsettled_write_counts_[record.subject];
    record.timeout_ms = 0;
    batch.records.push_back(std::move(record));
  }
  return batch;
}

Record Workload::create_request(Role role, uint8_t node_index) {
  const List& hub = data_.lists[draw_uniform(data_.hubs)];
  const bool is_write = role != Role::Reader && draw_below(2) == 0;
  const uint64_t percentile = draw_below(100);
  uint32_t register_index = 0;
  if (role == Role::Ordered) {
    register_index = draw_uniform(data_.private_registers[node_index]);
  } else if (percentile < 40) {
    register_index = draw_skewed(data_.small_edges);
  } else if (percentile < 50) {
    register_index = draw_skewed(data_.keys);
  } else if (percentile < 65) {
    register_index = draw_uniform(hub.get_head());
  } else if (is_write) {
    Record record = create_hub_tail_write(hub);
    if (draw_below(hub_writes_per_deadline) == 0) {
      record.timeout_ms = 1 + draw_below(draw_uniform(max_write_timeouts_ms));
    }
    return record;
  } else {
    return {.action = Action::Get, .subject = draw_uniform(hub.members)};
  }
  return is_write ? create_write(register_index) : create_read(register_index);
}

Record Workload::create_read(uint32_t register_index) {
  const Register& item = data_.registers[register_index];
  constexpr std::array actions = {Action::Get,  Action::Page,   Action::Page,
                                  Action::Page, Action::Exists, Action::Degree};
  const Action action = actions[draw_below(item.is_key() ? 2 : actions.size())];
  if (action == Action::Get) return {.action = action, .subject = register_index};
  // Few distinct limits, so that the nodes can coalesce the reads.
  return {.action = action,
          .subject = draw_uniform(item.lists),
          .limit = static_cast<uint16_t>(10 + draw_below(2))};
}

Record Workload::create_write(uint32_t register_index) {
  Record record{.action = Action::Remove, .subject = register_index};
  if (draw_below(5) < 2) return record;
  record.value = max_hub_tail_time + 1 + draw_below(1'000'000'000);
  if (data_.registers[register_index].is_key()) {
    constexpr std::array actions = {Action::Put, Action::PutIfAbsent, Action::CompareAndSet};
    record.action = actions[draw_below(actions.size())];
    record.expected_value = last_values_[register_index];
  } else {
    record.action = Action::Add;
    if (draw_below(4) == 0) record.properties = 1 + draw_below(1'000'000'000);
  }
  return record;
}

void Workload::add_condition(Record& record, std::span<const uint32_t> guards) {
  using enum WriteCondition;
  if (record.action == Action::Remove) {
    record.condition = IfTime;
    record.expected_value = last_values_[record.subject];
    return;
  }
  constexpr std::array conditions = {IfAbsent, IfPresent, IfGuard, UnlessGuard, IfBelowLimit};
  record.condition = conditions[draw_below(conditions.size())];
  record.guard = draw_skewed(guards);
  if (record.has_guard() &&
      (record.guard == record.subject || data_.registers[record.guard].is_key())) {
    record.condition = IfAbsent;
  }
  const size_t list_size = data_.lists[data_.registers[record.subject].lists[0]].members.size();
  record.limit = static_cast<uint16_t>(draw_below(2) == 0 ? list_size : draw_below(list_size));
}

Record Workload::create_hub_tail_write(const List& hub) {
  const size_t member_index = hub_head_size + draw_below(hub.members.size() - hub_head_size);
  const bool is_growing = (now_ - start_time_) / hub_phase_duration % 2 == 0;
  // Some edges are never removed, so that even the slowest scan must return them.
  if (!is_growing && member_index % 32 != 0) {
    return {.action = Action::Remove, .subject = hub.members[member_index]};
  }
  // A quarter of the links share one time, so that pages and shards end between equal times.
  return {.action = Action::Add,
          .subject = hub.members[member_index],
          .value = draw_below(4) == 0 ? max_hub_tail_time / 2 : 1 + draw_below(max_hub_tail_time)};
}

void Workload::add_scan_page(Batch& batch) {
  Scan& scan = scans_[draw_below(scans_.size())];
  if (scan.next_page_time > now_) return;
  scan.next_page_time = Duration::max();
  batch.scan_position = scan.position;
  const bool divides_scan = scan.position.cursor == "0" && draw_below(2) == 0;
  const uint64_t max_limit = divides_scan ? max_range_count : 200;
  batch.records.push_back({.action = divides_scan ? Action::Cursors : Action::Page,
                           .subject = scan.list_index,
                           .scan_id = scan.id,
                           .limit = static_cast<uint16_t>(1 + draw_below(max_limit))});
}

}  // namespace hivegraph::faults
