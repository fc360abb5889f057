#pragma once

#include <map>
#include <optional>
#include <span>
#include <string_view>

#include "storage/cache.h"

namespace hivegraph::kv {

// The changes of the stored values that applying one entry made. With them, another replica applies
// the entry without loading a key. See journal/follower-effects.md.
using EntryEffects = storage::ChangeListWriter;

// Keys and values that belong to no cache.
using DetachedRows = std::map<std::string, std::string, std::less<>>;

// A replica's keys, through its reactor's cache; storage::Cache documents the calls. An empty value
// stands for an absent key. State machines reach them only through a RowAdapter.
class ShardData {
 public:
  // `on_miss` receives each key for which find() returns nullopt.
  explicit ShardData(storage::Cache& cache, Callback<std::string_view> on_miss = nullptr)
      : cache_(&cache), on_miss_(std::move(on_miss)) {}
  // Uses `rows` in place of a cache, without effects. The caller adds the keys that were missed.
  ShardData(DetachedRows& rows, Callback<std::string_view> on_miss)
      : on_miss_(std::move(on_miss)), detached_rows_(&rows) {}

  // Returns nullopt, and starts a load, if the key is not cached.
  std::optional<std::string_view> find(std::string_view key) {
    const std::optional<std::string_view> value =
        cache_ ? cache_->find(key, generation_) : find_detached(key);
    if (!value && on_miss_) [[unlikely]]
      on_miss_(key);
    return value;
  }
  void prefetch(std::span<const std::string_view> keys) {
    if (cache_) cache_->prefetch(keys);
  }
  std::string_view splice(std::string_view key, size_t offset, size_t erased_size_bytes,
                          std::string_view inserted) {
    if (!cache_) [[unlikely]]
      return detached_rows_->find(key)->second.replace(offset, erased_size_bytes, inserted);
    const storage::Splice change(offset, erased_size_bytes, inserted);
    const std::string_view value = cache_->splice(key, change);
    record_change(key,
                  value.size() == inserted.size() ? storage::Splice::replace_value(value) : change);
    return value;
  }
  void put(std::string_view key, std::string_view value) {
    if (!cache_) [[unlikely]] {
      (*detached_rows_)[std::string(key)] = value;
      return;
    }
    record_change(key, storage::Splice::replace_value(value));
    cache_->put(key, value);
  }

  // A null argument ends the recording.
  void record_effects(EntryEffects* effects) { recorded_effects_ = effects; }
  void apply_changes(std::string_view change_list) {
    cache_->apply_changes(change_list, generation_);
  }

  storage::CacheGeneration get_generation() const { return generation_; }
  void set_generation(storage::CacheGeneration generation) { generation_ = generation; }

 private:
  std::optional<std::string_view> find_detached(std::string_view key) const {
    const auto row = detached_rows_->find(key);
    if (row == detached_rows_->end()) return std::nullopt;
    return row->second;
  }
  void record_change(std::string_view key, const storage::Splice& change) {
    if (recorded_effects_) [[unlikely]]
      recorded_effects_->add_change(key, change);
  }

  storage::Cache* cache_ = nullptr;
  storage::CacheGeneration generation_ = 0;
  EntryEffects* recorded_effects_ = nullptr;
  Callback<std::string_view> on_miss_;
  DetachedRows* detached_rows_ = nullptr;
};

}  // namespace hivegraph::kv
