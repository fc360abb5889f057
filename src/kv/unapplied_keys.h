#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "kv/state_machine.h"

namespace hivegraph::kv {

// What a serving leader remembers about keys until their latest proposals have applied. Its rows do
// not show those proposals yet, so an observation must take them into account.
template <typename Key, typename Value>
class UnappliedKeys {
 public:
  explicit UnappliedKeys(const Shard& shard) : shard_(shard) {}

  // Returns null unless a proposal of `key` is unapplied. Valid until the next insertion.
  Value* find_value(const Key& key) {
    if (entries_.empty()) return nullptr;
    const auto entry = entries_.find(key);
    if (entry == entries_.end() || shard_.has_applied(entry->second.proposal)) return nullptr;
    return &entry->second.value;
  }

  // Returns the value of `key`, which is new unless an earlier proposal is unapplied.
  Value& add_proposal(const Key& key, ProposalNumber proposal) {
    if (entries_.size() >= sweep_size_) {
      absl::erase_if(entries_,
                     [&](const auto& entry) { return shard_.has_applied(entry.second.proposal); });
      sweep_size_ = std::max(min_sweep_size, 2 * entries_.size());
    }
    last_proposal_ = std::max(last_proposal_, proposal);
    Entry& entry = entries_[key];
    if (shard_.has_applied(entry.proposal)) entry.value = {};
    entry.proposal = proposal;
    return entry.value;
  }

  // Frees the memory once every proposal has applied. Call it for each applied command.
  void release_memory() {
    if (entries_.empty() || !shard_.has_applied(last_proposal_)) return;
    entries_.clear();  // Keeps only a small table.
    sweep_size_ = min_sweep_size;
  }

 private:
  static constexpr size_t min_sweep_size = 64;

  struct Entry {
    ProposalNumber proposal{};
    Value value{};
  };

  const Shard& shard_;
  absl::flat_hash_map<Key, Entry> entries_;
  ProposalNumber last_proposal_{};
  size_t sweep_size_ = min_sweep_size;
};

}  // namespace hivegraph::kv
