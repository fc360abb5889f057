#pragma once

#include <absl/strings/escaping.h>

#include <map>
#include <random>

#include "slices/key_prefetcher.h"
#include "slices/testing/test_node.h"

namespace hivegraph::slices::testing {

// Applies random operations to the store of a TestNode and to ordered maps, and compares them. A
// difference is an Internal error. Background work and checkpoints run while operations wait.
class RandomWorkload {
 public:
  RandomWorkload(TestNode& node, uint64_t seed)
      : node_(node),
        random_(seed),
        prefix_count_(uint64_t{2} << draw_below(9)),
        low_mask_(UINT64_MAX >> (8 * draw_below(8))),
        max_value_bytes_(std::array{20, 300, 5000, 70'000}[draw_below(4)]),
        shared_key_prefix_(std::array{0, 0, 40, 4000}[draw_below(4)], 'p') {
    checkpoints_[0] = {};
  }

  absl::Status run_step() {
    if (model_.empty()) create_shard();
    const uint64_t choice = draw_below(100);
    const auto shard = std::next(model_.begin(), static_cast<ptrdiff_t>(draw_below(model_.size())));
    ShardRows& rows = *get_store().find_shard(shard->first);
    if (choice < 36) return apply_mutations(shard->second, rows);
    if (choice < 39) return purge_rows(shard->second, rows);
    if (choice < 54) return check_packed_reads(shard->second, rows);
    if (choice < 62) return check_general_reads(shard->second, rows);
    if (choice < 67) return check_scan(shard->second, rows);
    if (choice < 70) return split_shard(shard->first);
    if (choice < 73) return merge_shard(shard->first);
    if (choice < 81) return start_checkpoint();
    if (choice < 84) return advance_snapshot(shard->first);
    if (choice < 87) rows.set_role(draw_below(3) == 0 ? ShardRole::Follower : ShardRole::Leader);
    if (choice == 87) get_store().set_memory_limit(node_.options.memory_bytes >> draw_below(2));
    if (choice == 88 && draw_below(4) == 0) remove_shard(shard->first);
    node_.simulation.run_for(Duration(1us) * (uint64_t{1} << draw_below(choice == 89 ? 23 : 15)));
    return node_.wait_until([] { return true; });
  }

  absl::Status check_all_rows() {
    std::vector<ShardId> ids;
    for (const auto& [id, shard] : model_) ids.push_back(id);
    if (get_store().list_shards() != ids) return absl::InternalError("the shard IDs differ");
    for (const auto& [id, shard] : model_) {
      ShardRows& rows = *get_store().find_shard(id);
      if (rows.get_range() != shard.range || rows.get_state() != shard.state) {
        return absl::InternalError(fmt::format("the range or state of shard {} differs", id));
      }
      for (const RowFamily family : row_families) {
        ASSIGN_OR_RETURN(const RowList actual, node_.scan_rows(rows, family, {"", "\xff\xff"}));
        RETURN_IF_ERROR(
            compare_rows("a full scan", actual, select_rows(shard.rows[family], "", "\xff")));
      }
    }
    return absl::OkStatus();
  }

  // Call it before the node stops, because an image must not outlive its directory's process.
  void discard_snapshot() { snapshot_.reset(); }

  // Call it after a restart. The store must hold exactly one captured state, and not one older than
  // the last that a checkpoint or a recovery has reported.
  absl::Status check_recovery() {
    const uint64_t position = get_store().get_recovered_state().log_position;
    if (!checkpoints_.contains(position)) {
      return absl::InternalError(fmt::format("recovered checkpoint {}, but {} was acknowledged",
                                             position, checkpoints_.begin()->first));
    }
    model_ = checkpoints_[position];
    checkpoints_ = {{position, model_}};
    running_checkpoint_count_ = 0;
    return check_all_rows();
  }

  uint64_t draw_below(uint64_t bound) { return random_() % bound; }

 private:
  struct ModelShard {
    KeyRange range;
    std::string state;
    ByFamily<RowMap> rows;
  };
  using Model = std::map<ShardId, ModelShard>;

  SliceStore& get_store() const { return node_.get_store(); }

  static absl::Status compare_rows(std::string_view operation, const RowList& actual,
                                   const RowList& expected) {
    if (actual == expected) return absl::OkStatus();
    const auto [actual_row, expected_row] = std::ranges::mismatch(actual, expected);
    const auto describe = [](auto row, const RowList& rows) {
      return row == rows.end() ? "the end" : absl::BytesToHexString(row->first.substr(0, 40));
    };
    return absl::InternalError(
        fmt::format("{} returned {} rows, expected {}; row {} is {}, expected {}", operation,
                    actual.size(), expected.size(), actual_row - actual.begin(),
                    describe(actual_row, actual), describe(expected_row, expected)));
  }

  // Half of the draws go to two long lists. Rows under the last byte 0 have values.
  std::string draw_prefix() {
    const uint64_t number = draw_below(2) == 0 ? draw_below(2) : draw_below(prefix_count_);
    return create_prefix(number, number % 11 == 5 ? '\0' : number % 7 == 1 ? '\xff' : '\1');
  }

  std::string draw_suffix() {
    const uint64_t choice = draw_below(200);
    if (choice < 2) return std::string(choice == 0 ? min_suffix : max_suffix);
    const uint64_t high =
        choice < 60 ? newest_high_-- : draw_below(uint64_t{1} << 16) << (choice / 199 * 32);
    return create_suffix(high, random_() & low_mask_);
  }

  std::string draw_key(const ModelShard& shard, RowFamily family) {
    std::string key = draw_prefix();
    if (family == RowFamily::Packed) {
      key += draw_suffix();
    } else {
      key.resize(draw_below(8) == 0 ? draw_below(13) : 3);
      key += shared_key_prefix_;
      key += draw_suffix().substr(draw_below(15));
    }
    // A third of the keys exist.
    const auto existing = shard.rows[family].lower_bound(key);
    return draw_below(3) == 0 && existing != shard.rows[family].end() ? existing->first : key;
  }

  std::string draw_value(RowFamily family, std::string_view key) {
    if (family == RowFamily::Packed && key[packed_prefix_size_bytes - 1] != '\0') return "";
    std::string value(view_bytes(random_()));
    value.resize(family == RowFamily::Packed
                     ? 6
                     : 1 + draw_below(draw_below(8) == 0 ? max_value_bytes_ : 20),
                 value[0]);
    return value;
  }

  void create_shard() {
    const ShardId id{next_shard_id_++};
    get_store().create_shard(id, {}, model_[id].range = {"", "\xff"});
  }

  void remove_shard(ShardId id) {
    get_store().remove_shard(id);
    model_.erase(id);
  }

  absl::Status apply_mutations(ModelShard& shard, ShardRows& rows) {
    storage::MutationBatch batch;
    const RowFamily family = draw_below(4) == 0 ? RowFamily::General : RowFamily::Packed;
    for (uint64_t count = 1 << draw_below(family == RowFamily::Packed ? 11 : 7); count > 0;
         --count) {
      const std::string key = draw_key(shard, family);
      if (!shard.range.contains(key)) continue;
      if (draw_below(4) == 0) {
        batch.delete_row(family, key);
        shard.rows[family].erase(key);
      } else {
        batch.put_row(family, key, shard.rows[family][key] = draw_value(family, key));
      }
    }
    if (batch.get_bytes().size() % 13 == 0) batch.mark_bulk_load();
    rows.apply_batch(batch);
    shard.state = std::string(draw_below(50) == 0 ? 40'000 : 8, 's') + std::to_string(random_());
    rows.set_state(absl::Cord(shard.state));
    return absl::OkStatus();
  }

  absl::Status purge_rows(ModelShard& shard, ShardRows& rows) {
    const RowFamily family = row_families[draw_below(family_count)];
    RowMap& map = shard.rows[family];
    const uint64_t kept_percent = draw_below(2) * 10;
    storage::MutationBatch batch;
    auto row = map.lower_bound(draw_key(shard, family));
    for (uint64_t count = draw_below(1500); count > 0 && row != map.end(); --count) {
      if (draw_below(100) < kept_percent) {
        ++row;
      } else {
        batch.delete_row(family, row->first);
        row = map.erase(row);
      }
    }
    rows.apply_batch(batch);
    return absl::OkStatus();
  }

  absl::Status check_packed_reads(const ModelShard& shard, ShardRows& rows) {
    const std::string prefix = draw_prefix();
    std::string first = draw_below(2) == 0 ? std::string(min_suffix) : draw_suffix();
    std::string last = draw_below(2) == 0 ? std::string(max_suffix) : draw_suffix();
    if (last < first) std::swap(first, last);
    const storage::PackedRange range{prefix, first, last};
    const RowMap& map = shard.rows[RowFamily::Packed];
    const std::string end_key = prefix + last + '\0';
    const std::string hinted_key = draw_bound(shard);
    const bool uses_pipeline = draw_below(2) == 0;
    KeyPrefetcher prefetcher;
    prefetcher.add_key(rows, prefix, /*is_read=*/true);
    prefetcher.add_key(rows, hinted_key, /*is_read=*/draw_below(2) == 0);
    uses_pipeline ? prefetcher.start_pipeline() : prefetcher.prefetch_all_keys();
    prefetcher.advance_pipeline();
    // Repeated reads make the store fold pages.
    for (uint64_t count = 1 + draw_below(6); count > 0; --count) {
      const auto order = static_cast<KeyOrder>(draw_below(2));
      const size_t limit = draw_below(uint64_t{2} << draw_below(10));
      std::string expected = "kept";
      const RowList expected_rows = select_rows(map, prefix + first, end_key, order, limit);
      for (const auto& [key, value] : expected_rows) expected += key.substr(prefix.size()) + value;
      ByteBuffer output;
      output.append("kept");
      std::optional<size_t> row_count;
      RETURN_IF_ERROR(node_.repeat_read(rows, [&] {
        return (row_count = rows.read_rows(range, order, limit, output)).has_value();
      }));
      if (output.view() != expected || row_count != expected_rows.size()) {
        return absl::InternalError(
            fmt::format("read_rows returned {} rows that differ from the {} expected", *row_count,
                        expected_rows.size()));
      }
    }
    return check_counts(
        range, std::distance(map.lower_bound(prefix + first), map.lower_bound(end_key)), rows);
  }

  absl::Status check_counts(const storage::PackedRange& range, uint64_t expected_count,
                            ShardRows& rows) {
    CountCursor cursor;
    std::optional<uint64_t> count;
    const bool uses_cursor = draw_below(2) == 0;
    RETURN_IF_ERROR(node_.repeat_read(rows, [&] {
      return (count = uses_cursor ? rows.continue_count(range, cursor) : rows.count_rows(range))
          .has_value();
    }));
    if (count != expected_count) {
      return absl::InternalError(
          fmt::format("counted {} rows, expected {}", *count, expected_count));
    }
    std::optional<std::vector<storage::RowSample>> samples;
    const size_t max_count = draw_below(6);
    RETURN_IF_ERROR(node_.repeat_read(
        rows, [&] { return (samples = rows.sample_rows(range, max_count)).has_value(); }));
    std::string_view previous_suffix = range.first_suffix;
    for (const storage::RowSample& sample : *samples) {
      if (samples->size() > max_count || sample.suffix > range.last_suffix ||
          sample.suffix <= std::exchange(previous_suffix, sample.suffix)) {
        return absl::InternalError("sample_rows returned a position outside its range or order");
      }
    }
    return absl::OkStatus();
  }

  absl::Status check_general_reads(const ModelShard& shard, ShardRows& rows) {
    const RowMap& map = shard.rows[RowFamily::General];
    for (uint64_t count = 1 + draw_below(10); count > 0; --count) {
      const std::string key = draw_key(shard, RowFamily::General);
      std::optional<std::string> value;
      RETURN_IF_ERROR(
          node_.repeat_read(rows, [&] { return (value = rows.find_row(key)).has_value(); }));
      if (*value != (map.contains(key) ? map.at(key) : "")) {
        return absl::InternalError(
            fmt::format("find_row returned a wrong value of {} bytes", value->size()));
      }
    }
    return absl::OkStatus();
  }

  std::string draw_bound(const ModelShard& shard) {
    std::string key = draw_key(shard, row_families[draw_below(family_count)]);
    if (draw_below(2) == 0) key.resize(draw_below(29), static_cast<char>(random_()));
    return key;
  }

  absl::Status check_scan(const ModelShard& shard, ShardRows& rows) {
    const RowFamily family = row_families[draw_below(family_count)];
    const KeyRange range{draw_bound(shard), draw_bound(shard)};
    const auto order = static_cast<KeyOrder>(draw_below(2));
    const size_t limit = 1 + draw_below(3000);
    ASSIGN_OR_RETURN(const RowList actual, node_.scan_rows(rows, family, range, order, limit));
    return compare_rows("scan_rows", actual,
                        select_rows(shard.rows[family], range.start, range.end, order, limit));
  }

  absl::Status split_shard(ShardId id) {
    ModelShard& left = model_[id];
    const std::string key = draw_bound(left);
    if (!left.range.contains(key) || key == left.range.start || model_.size() >= 5) {
      return absl::OkStatus();
    }
    const ShardId right_id{next_shard_id_++};
    get_store().split_at(id, key, right_id);
    ModelShard& right = model_[right_id];
    right.range = {key, std::exchange(left.range.end, key)};
    for (const RowFamily family : row_families) {
      RowMap& rows = left.rows[family];
      right.rows[family].insert(rows.lower_bound(key), rows.end());
      rows.erase(rows.lower_bound(key), rows.end());
    }
    return absl::OkStatus();
  }

  absl::Status merge_shard(ShardId id) {
    ModelShard& shard = model_[id];
    const auto neighbor = std::ranges::find_if(model_, [&](const auto& entry) {
      return entry.second.range.start == shard.range.end ||
             entry.second.range.end == shard.range.start;
    });
    if (neighbor == model_.end()) return absl::OkStatus();
    get_store().merge_shards(id, neighbor->first);
    const KeyRange& range = neighbor->second.range;
    shard.range = {std::min(shard.range.start, range.start), std::max(shard.range.end, range.end)};
    for (const RowFamily family : row_families)
      shard.rows[family].merge(neighbor->second.rows[family]);
    model_.erase(neighbor);
    return absl::OkStatus();
  }

  absl::Status start_checkpoint() {
    if (running_checkpoint_count_ == 2) return absl::OkStatus();
    ++running_checkpoint_count_;
    const uint64_t position = ++last_position_;
    spawn_task(get_store().write_checkpoint([this, position] {
      checkpoints_[position] = model_;
      return CheckpointState{position};
    }),
               [this, position](const absl::Status& status) {
                 --running_checkpoint_count_;
                 if (status.ok())
                   checkpoints_.erase(checkpoints_.begin(), checkpoints_.find(position));
               });
    return absl::OkStatus();
  }

  // Takes a snapshot or, some steps later, scans it and installs a transferred copy.
  absl::Status advance_snapshot(ShardId id) {
    if (!snapshot_) {
      snapshot_.emplace(get_store().find_shard(id)->create_snapshot(), model_[id]);
      return absl::OkStatus();
    }
    const auto [image, shard] = *std::exchange(snapshot_, std::nullopt);
    const KeyRange range{draw_bound(shard), draw_below(2) == 0 ? "\xff" : draw_bound(shard)};
    for (const RowFamily family : row_families) {
      ASSIGN_OR_RETURN(const RowList actual, node_.scan_snapshot(image, family, range));
      RETURN_IF_ERROR(compare_rows("a snapshot", actual,
                                   select_rows(shard.rows[family], range.start, range.end)));
    }
    auto copy = node_.transfer_snapshot(image, node_, 1 << (10 + draw_below(8)));
    if (absl::IsResourceExhausted(copy.status())) return absl::OkStatus();
    RETURN_IF_ERROR(copy.status());
    for (const ShardId other_id : get_store().list_shards()) {
      if (other_id != image.id && model_[other_id].range.overlaps(shard.range))
        remove_shard(other_id);
    }
    get_store().install_slices(*std::move(copy));
    model_[image.id] = shard;
    return absl::OkStatus();
  }

  TestNode& node_;
  std::mt19937_64 random_;
  const uint64_t prefix_count_;
  const uint64_t low_mask_;
  const uint64_t max_value_bytes_;
  const std::string shared_key_prefix_;
  uint64_t newest_high_ = uint64_t{1} << 24;
  uint64_t next_shard_id_ = 1;
  Model model_;
  std::map<uint64_t, Model> checkpoints_;  // The states that a restart may find, by log position.
  uint64_t last_position_ = 0;
  size_t running_checkpoint_count_ = 0;
  std::optional<std::pair<ShardImage, ModelShard>> snapshot_;
};

// Returns `default_count`, unless HIVEGRAPH_SLICE_SEEDS asks for a longer run.
inline uint64_t get_seed_count(uint64_t default_count) {
  const char* const value = std::getenv("HIVEGRAPH_SLICE_SEEDS");
  return value == nullptr ? default_count : std::stoull(value);
}

}  // namespace hivegraph::slices::testing
