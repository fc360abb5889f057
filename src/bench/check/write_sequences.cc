#include "bench/check/write_sequences.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <thread>

#include "base/bytes.h"

namespace hivegraph::bench {
namespace {

constexpr size_t sequence_count =
    WriteSequences::first_add_sequence + WriteSequences::add_sequence_count;
constexpr Duration record_poll_interval = 100ms;

// Covers the random variation of a short run.
uint64_t get_margin_per_client(const GraphOptions& graph) {
  return graph.is_deployment ? 10'000 : 500;
}

// An upper bound of the fraction of any workload's operations that take a value from `sequence`.
double get_max_share(const GraphOptions& graph, size_t sequence) {
  if (sequence == WriteSequences::new_account_sequence) return 1;
  if (sequence == WriteSequences::removal_sequence) return graph.is_deployment ? 0.045 : 0.032;
  return graph.is_deployment ? 0.003 : 0.01;
}

}  // namespace

WriteSequences::WriteSequences(Store& store, const GraphOptions& graph, ClientIdentity client)
    : store_(store),
      graph_(graph),
      client_(client),
      initial_(sequence_count),
      next_(sequence_count) {
  if (client.index == 0) {
    for (size_t index = 0; index < client.workload_count; ++index) read_records(index);
  } else {
    wait_for_first_client();
  }
  for (size_t sequence = 0; sequence < sequence_count; ++sequence) {
    initial_[sequence] = (initial_[sequence] + client.count - 1) / client.count * client.count;
    next_[sequence] = get_first_value(sequence);
  }
  reserved_ = initial_;
}

// A record is the run ID, then each sequence's initial value and reserved end.
std::optional<WriteSequences::Record> WriteSequences::read_record(size_t workload_index,
                                                                  uint64_t client_index) const {
  const std::string key = get_key(workload_index, client_index);
  const auto value = store_.read_value(key);
  if (!value) return std::nullopt;
  ByteReader reader(*value);
  Record record{.run_id = reader.read_value<uint64_t>()};
  for (size_t sequence = 0; sequence < sequence_count; ++sequence) {
    record.initial_values.push_back(reader.read_value<uint64_t>());
    record.reserved_ends.push_back(reader.read_value<uint64_t>());
  }
  if (!reader.ok() || !reader.empty()) {
    throw std::runtime_error(fmt::format("key '{}' holds no driver state", key));
  }
  return record;
}

void WriteSequences::read_records(size_t workload_index) {
  for (uint64_t index = 0; const auto record = read_record(workload_index, index); ++index) {
    const bool is_same_run = record->run_id == client_.run_id;
    std::ranges::transform(initial_, is_same_run ? record->initial_values : record->reserved_ends,
                           initial_.begin(), std::ranges::max);
  }
}

// Clients that each read all records would disagree whenever a client of the previous run releases
// its reservation between their reads. One with lower values would reject the others' edges.
void WriteSequences::wait_for_first_client() {
  while (true) {
    const bool is_late = std::chrono::system_clock::now() >= client_.start_time;
    auto record = read_record(client_.workload_index, 0);
    if (record && record->run_id == client_.run_id) {
      initial_ = std::move(record->initial_values);
      return;
    }
    if (is_late) {
      throw std::runtime_error(
          "--start-time passed before the process with --client-index 0 had started this run");
    }
    std::this_thread::sleep_for(record_poll_interval);
  }
}

void WriteSequences::reserve_values(double operation_count) {
  const uint64_t margin = operation_count > 0 ? get_margin_per_client(graph_) * client_.count : 0;
  ByteBuffer record;
  record.append_value(client_.run_id);
  for (size_t sequence = 0; sequence < sequence_count; ++sequence) {
    reserved_[sequence] = next_[sequence] - client_.index + margin +
                          static_cast<uint64_t>(get_max_share(graph_, sequence) * operation_count);
    record.append_value(initial_[sequence]);
    record.append_value(reserved_[sequence]);
  }
  store_.write_value(get_key(client_.workload_index, client_.index), std::string(record.view()));
}

std::string WriteSequences::get_key(size_t workload_index, uint64_t client_index) const {
  return fmt::format("bench:v1:{}:{}:{}:{}", graph_.seed, graph_.scale, workload_index,
                     client_index);
}

}  // namespace hivegraph::bench
