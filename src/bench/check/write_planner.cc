#include "bench/check/write_planner.h"

#include <algorithm>
#include <atomic>

namespace hivegraph::bench {
namespace {

constexpr size_t removal_sequence = WriteSequences::removal_sequence;

// Lists share sequences, which only need never to repeat a value for one list.
size_t get_add_sequence(uint64_t vertex_index, bool is_out) {
  return WriteSequences::first_add_sequence +
         (2 * vertex_index + is_out) % WriteSequences::add_sequence_count;
}

}  // namespace

WritePlanner::WritePlanner(const GraphModel& model, Store& store, ClientIdentity client)
    : model_(model),
      sequences_(store, model.get_options(), client),
      index_differences_(model.get_account_count()),
      removal_order_(model.get_removable_edge_count()) {}

void WritePlanner::reserve_writes(double operation_count) {
  sequences_.reserve_values(operation_count);
  const uint64_t end = get_removal_end();
  if (end <= sequences_.get_first_value(removal_sequence)) return;
  acknowledgment_times_.resize(std::max(acknowledgment_times_.size(), get_removal_index(end) + 1),
                               Clock::time_point::max());
}

// A sequence value selects the difference between the indexes of the source and the target. OUT
// and IN lists use disjoint differences, so no edge is chosen from both of its ends.
uint64_t WritePlanner::choose_new_neighbor(ListId list) {
  const uint64_t account_count = model_.get_account_count();
  const uint64_t index = model_.get_ids().get_index(list.vertex);
  const bool is_out = list.direction == Direction::Out;
  while (true) {
    const uint64_t value = 2 * sequences_.take_value(get_add_sequence(index, is_out)) + is_out;
    if (value >= account_count) {
      ++substitution_count_;
      return create_account();
    }
    const uint64_t difference = index_differences_.map_value(value);
    const uint64_t neighbor_index =
        (index + (is_out ? account_count - difference : difference)) % account_count;
    if (is_out && neighbor_index < model_.get_hub_count()) continue;
    const uint64_t neighbor = model_.get_ids().get_id(neighbor_index);
    if (!model_.find_edge_time(list.get_edge(neighbor))) return neighbor;
  }
}

uint64_t WritePlanner::create_account() {
  return model_.get_ids().get_id(GraphModel::first_unused_index +
                                 sequences_.take_value(WriteSequences::new_account_sequence));
}

bool WritePlanner::could_be_added(const Edge& edge) const {
  const uint64_t account_count = model_.get_account_count();
  const uint64_t source = model_.get_ids().get_index(edge.source);
  const uint64_t target = model_.get_ids().get_index(edge.target);
  if (const uint64_t newest = std::max(source, target); newest >= account_count) {
    return newest - GraphModel::first_unused_index <
           sequences_.get_used_end(WriteSequences::new_account_sequence);
  }
  const uint64_t value = index_differences_.unmap_value(source + account_count - target);
  const bool is_out = value % 2 == 1;
  return value / 2 < sequences_.get_used_end(get_add_sequence(is_out ? source : target, is_out));
}

std::optional<WritePlanner::Removal> WritePlanner::choose_removal() {
  const uint64_t value = sequences_.take_value(removal_sequence);
  if (value >= get_removal_end()) {
    ++substitution_count_;
    return std::nullopt;
  }
  return Removal{.edge = model_.get_edge(removal_order_.map_value(value)), .value = value};
}

void WritePlanner::acknowledge_removal(uint64_t value, Clock::time_point time) {
  std::atomic_ref(acknowledgment_times_[get_removal_index(value)]).store(time);
}

Presence WritePlanner::get_presence(uint64_t edge_number, Clock::time_point send_time) const {
  const uint64_t value = removal_order_.unmap_value(edge_number);
  if (value >= get_removal_end() || value >= sequences_.get_used_end(removal_sequence)) {
    return Presence::Required;
  }
  // The outcome of a removal by another client or an earlier run is unknown.
  const ClientIdentity& client = sequences_.get_client();
  const size_t index = get_removal_index(value);
  const bool is_removed = value % client.count == client.index &&
                          index < acknowledgment_times_.size() &&
                          std::atomic_ref(acknowledgment_times_[index]).load() < send_time;
  return is_removed ? Presence::Forbidden : Presence::Optional;
}

uint64_t WritePlanner::get_removal_end() const {
  return std::min(sequences_.get_reserved_end(removal_sequence), removal_order_.size() / 2);
}

// The index of an earlier run's value is out of range.
size_t WritePlanner::get_removal_index(uint64_t value) const {
  return (value - sequences_.get_first_value(removal_sequence)) / sequences_.get_client().count;
}

}  // namespace hivegraph::bench
