#include "raft/log.h"

#include <algorithm>

#include "base/codec.h"

namespace hivegraph::raft {

Entry make_configuration_entry(Position position, const Configuration& configuration) {
  return {position, EntryKind::Configuration, Payload(encode(configuration))};
}

std::vector<Entry> EntryRange::copy_entries() const {
  std::vector<Entry> entries;
  entries.reserve(size());
  for (const Entry& entry : *this) entries.push_back(entry);
  return entries;
}

Log::Log(Position base, Configuration configuration, std::vector<Entry> entries,
         std::vector<Position> term_starts)
    : base_(base),
      last_(base),
      written_index_(base.index + entries.size()),
      durable_index_(written_index_),
      term_starts_(std::move(term_starts)) {
  if (term_starts_.empty() || term_starts_.back().term != base.term) term_starts_ = {base};
  last_term_start_index_ = term_starts_.back().index;
  configurations_.push_back({base.index, std::move(configuration)});
  for (Entry& entry : entries) append_entry(std::move(entry));
}

void Log::abort_for_missing_entry(Index index) const {
  HIVEGRAPH_CHECK(false, "index {} is outside ({}, {}]", index, base_.index, last_.index);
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
  end_offset_ += entry_overhead_bytes + (entry.payload ? entry.payload->size() : 0);
  if (entry.position.term != last_.term) {
    term_starts_.push_back(entry.position);
    last_term_start_index_ = entry.position.index;
  }
  last_ = entry.position;
  slots_.push_back({std::move(entry), end_offset_});
}

void Log::truncate_after(Index index) {
  end_offset_ = get_end_offset(index);
  last_ = get_position(index);
  while (slots_.size() > index - base_.index) slots_.pop_back();
  while (configurations_.back().index > index) configurations_.pop_back();
  while (term_starts_.back().index > index) term_starts_.pop_back();
  last_term_start_index_ = term_starts_.back().index;
  written_index_ = std::min(written_index_, index);
  durable_index_ = std::min(durable_index_, index);
  for (size_t offset = 0; offset < pending_writes_.size(); ++offset) {
    pending_writes_[offset].last_index = std::min(pending_writes_[offset].last_index, index);
  }
}

void Log::compact_through(Index index) {
  index = std::min(index, written_index_);
  const Term old_base_term = base_.term;
  while (base_.index < index) {
    base_ = slots_.front().entry.position;
    base_offset_ = slots_.front().end_offset;
    slots_.pop_front();
  }
  while (base_.term != old_base_term && term_starts_.size() > max_compacted_term_count &&
         term_starts_[max_compacted_term_count].index <= index) {
    term_starts_.erase(term_starts_.begin());
  }
  while (configurations_.size() > 1 && configurations_[1].index <= index) {
    configurations_.erase(configurations_.begin());
    configurations_.shrink_to_fit();
  }
}

EntryRange Log::start_write(uint64_t sequence) {
  pending_writes_.push_back({sequence, last_.index});
  return {*this, std::exchange(written_index_, last_.index) + 1, last_.index};
}

void Log::finish_writes(uint64_t sequence) {
  for (; !pending_writes_.empty() && pending_writes_.front().sequence <= sequence;
       pending_writes_.pop_front()) {
    durable_index_ = pending_writes_.front().last_index;
  }
}

}  // namespace hivegraph::raft
