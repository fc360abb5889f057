#include "raft/log.h"

#include <algorithm>

#include "base/codec.h"
#include "base/prefetch.h"

namespace hivegraph::raft {
namespace {

// A slot, the unused capacity of its queue and the allocator's rounding.
constexpr size_t entry_overhead_bytes = 112;
constexpr size_t max_prefetched_payload_bytes = 4 * cache_line_size_bytes;

}  // namespace

Entry make_configuration_entry(Position position, const Configuration& configuration) {
  return {position, EntryKind::Configuration, Payload(encode(configuration))};
}

Log::Log(Position base, Configuration configuration, std::vector<Entry> entries,
         std::vector<Position> term_starts)
    : base_(base),
      last_(base),
      written_index_(base.index + entries.size()),
      durable_index_(written_index_),
      term_starts_(std::move(term_starts)) {
  if (term_starts_.empty() || term_starts_.back().term != base.term) term_starts_ = {base};
  configurations_.push_back({base.index, std::move(configuration)});
  for (Entry& entry : entries) append_entry(std::move(entry));
}

const Log::Slot& Log::get_slot(Index index) const {
  HIVEGRAPH_CHECK(index > base_.index && index <= last_.index, "index {} is outside ({}, {}]",
                  index, base_.index, last_.index);
  return slots_[index - base_.index - 1];
}

Position Log::get_position(Index index) const {
  if (index == last_.index) return last_;
  return index == base_.index ? base_ : get_entry(index).position;
}

uint64_t Log::get_end_offset(Index index) const {
  return index <= base_.index ? base_offset_ : get_slot(index).end_offset;
}

bool Log::contains_position(Position position) const {
  return position.index <= base_.index ||
         (position.index <= last_.index && get_position(position.index) == position);
}

bool Log::diverges_through(Index index, Position other) const {
  if (other.index > index) return other.term < get_position(index).term;
  if (other.index >= base_.index) return other != get_position(other.index);
  return get_history_through(index).find_relation(other) == LogRelation::Differs;
}

TermHistory Log::get_history_through(Index index) const {
  return {
      {term_starts_.begin(), std::ranges::upper_bound(term_starts_, index, {}, &Position::index)},
      get_position(index)};
}

Index Log::find_match_candidate(Position other) const {
  Index index = std::min(other.index, last_.index);
  while (index > 0 && index >= base_.index && get_position(index).term > other.term) --index;
  return index;
}

std::vector<Entry> Log::copy_entries(Index first, Index last) const {
  std::vector<Entry> entries;
  entries.reserve(last + 1 - first);
  for (Index index = first; index <= last; ++index) entries.push_back(get_entry(index));
  return entries;
}

const Configuration& Log::get_configuration_at(Index index) const {
  HIVEGRAPH_CHECK(index >= base_.index, "index {} precedes the base {}", index, base_.index);
  const auto next =
      std::ranges::upper_bound(configurations_, index, {}, &IndexedConfiguration::index);
  return std::prev(next)->configuration;
}

void Log::append_entry(Entry entry) {
  HIVEGRAPH_CHECK(entry.position.index == last_.index + 1 && entry.position.term >= last_.term,
                  "entry {} of term {} cannot follow entry {} of term {}", entry.position.index,
                  entry.position.term, last_.index, last_.term);
  if (entry.kind == EntryKind::Configuration) {
    configurations_.push_back(
        {entry.position.index, decode_trusted<Configuration>(*entry.payload)});
  }
  const uint64_t end_offset = get_end_offset(last_.index) + entry_overhead_bytes +
                              (entry.payload ? entry.payload->size() : 0);
  if (entry.position.term != last_.term) term_starts_.push_back(entry.position);
  last_ = entry.position;
  slots_.push_back({std::move(entry), end_offset});
}

void Log::truncate_after(Index index) {
  last_ = get_position(index);
  while (slots_.size() > index - base_.index) slots_.pop_back();
  while (configurations_.back().index > index) configurations_.pop_back();
  while (term_starts_.back().index > index) term_starts_.pop_back();
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
  for (size_t offset = 0; offset < pending_writes_.size(); ++offset) {
    pending_writes_[offset].last_index = std::min(pending_writes_[offset].last_index, index);
  }
}

void Log::compact_through(Index index) {
  index = std::min(index, written_index_);
  while (base_.index < index) {
    base_ = slots_.front().entry.position;
    base_offset_ = slots_.front().end_offset;
    // The allocator returns this memory for the next payload of its size.
    if (const auto& payload = slots_.front().entry.payload) {
      prefetch_bytes(payload->data(), std::min(payload->size(), max_prefetched_payload_bytes));
    }
    slots_.pop_front();
  }
  while (term_starts_.size() > max_compacted_term_count &&
         term_starts_[max_compacted_term_count].index <= index) {
    term_starts_.erase(term_starts_.begin());
  }
  while (configurations_.size() > 1 && configurations_[1].index <= index) {
    configurations_.erase(configurations_.begin());
    configurations_.shrink_to_fit();
  }
}

std::vector<Entry> Log::start_write(uint64_t sequence) {
  pending_writes_.push_back({sequence, last_.index});
  return copy_entries(std::exchange(written_index_, last_.index) + 1, last_.index);
}

void Log::finish_writes(uint64_t sequence) {
  for (; !pending_writes_.empty() && pending_writes_.front().sequence <= sequence;
       pending_writes_.pop_front()) {
    durable_index_ = pending_writes_.front().last_index;
  }
}

}  // namespace hivegraph::raft
