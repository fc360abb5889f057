#include "simulated_runtime/memory_engine.h"

#include <numeric>
#include <utility>
#include <vector>

#include "storage/key_ranges.h"
#include "storage/patch.h"

namespace hivegraph::simulation {
namespace {

bool has_damage(const Inode& inode) {
  return !inode.latent_damage.empty() || !inode.known_damage.empty();
}

absl::Status verify_rows(Inode& inode, const KeyRange& range) {
  const auto is_read = [&](const KeyRange& damaged) { return damaged.overlaps(range); };
  std::ranges::copy_if(inode.latent_damage, std::back_inserter(inode.known_damage), is_read);
  std::erase_if(inode.latent_damage, is_read);
  return std::ranges::any_of(inode.known_damage, is_read)
             ? absl::DataLossError("engine checksum mismatch")
             : absl::OkStatus();
}

absl::Status verify_rows_through(Inode& inode, std::string_view first_key,
                                 std::string_view last_key) {
  if (!has_damage(inode)) return absl::OkStatus();
  return verify_rows(inode, {std::string(first_key), std::string(last_key) + '\0'});
}

class MemorySnapshot final : public storage::EngineSnapshot {
 public:
  explicit MemorySnapshot(Inode& inode)
      : inode_(inode),
        initial_{.latent_damage = inode.latent_damage, .known_damage = inode.known_damage},
        rows_(inode.rows) {}

  absl::Status scan(const KeyRange& range, storage::ScanVisitor visit) const override {
    if (range.start >= range.end) return absl::OkStatus();
    for (auto row = rows_->lower_bound(range.start); row != rows_->end() && row->first < range.end;
         ++row) {
      RETURN_IF_ERROR(verify_rows_through(inode_, range.start, row->first));
      RETURN_IF_ERROR(verify_rows_through(initial_, range.start, row->first));
      if (!visit(row->first, row->second)) return absl::OkStatus();
    }
    RETURN_IF_ERROR(verify_rows(inode_, range));
    return verify_rows(initial_, range);
  }

 private:
  Inode& inode_;
  mutable Inode initial_;  // Keeps the damage that later batches delete.
  std::shared_ptr<const EngineRows> rows_;
};

class MemoryBatch final : public storage::BatchWriter {
 public:
  MemoryBatch(SimulatedDisk& disk, Inode& inode) : disk_(disk), inode_(inode) {}

  absl::Status put(std::string_view key, std::string_view value) override {
    return add_write({std::string(key), std::string(value), /*is_patch=*/false});
  }

  absl::Status patch(std::string_view key, std::string_view patch) override {
    return add_write({std::string(key), std::string(patch), /*is_patch=*/true});
  }

  absl::Status delete_range(const KeyRange& range) override {
    if (range.start < range.end) deleted_ranges_.push_back(range);
    return absl::OkStatus();
  }

  absl::Status commit() override {
    RETURN_IF_ERROR(disk_.admit_mutation(/*needs_space=*/true));
    if (inode_.rows.use_count() > 1) inode_.rows = std::make_shared<EngineRows>(*inode_.rows);
    EngineRows& rows = *inode_.rows;
    for (const KeyRange& range : deleted_ranges_) {
      rows.erase(rows.lower_bound(range.start), rows.lower_bound(range.end));
      storage::subtract_range(inode_.latent_damage, range);
      storage::subtract_range(inode_.known_damage, range);
    }
    for (auto& [key, value, is_patch] : writes_) {
      if (is_patch) {
        HIVEGRAPH_CHECK(storage::apply_patch(value, rows[key]) && !rows[key].empty(),
                        "the patch of key {:?} does not fit its value", key);
      } else if (value.empty()) {
        rows.erase(key);
      } else {
        rows.insert_or_assign(std::move(key), std::move(value));
      }
    }
    return absl::OkStatus();
  }

 private:
  struct Write {
    std::string key;
    std::string value;
    bool is_patch;
  };

  absl::Status add_write(Write write) {
    HIVEGRAPH_CHECK(writes_.empty() || writes_.back().key < write.key,
                    "key {} of the batch is not greater than its predecessor", writes_.size());
    writes_.push_back(std::move(write));
    return absl::OkStatus();
  }

  SimulatedDisk& disk_;
  Inode& inode_;
  std::vector<Write> writes_;
  std::vector<KeyRange> deleted_ranges_;
};

class MemoryEngine final : public storage::Engine {
 public:
  MemoryEngine(SimulatedDisk& disk, std::shared_ptr<Inode> inode)
      : disk_(disk), inode_(std::move(inode)) {}

  absl::Status get_values(std::span<const std::string_view> keys,
                          storage::ScanVisitor visit) override {
    for (const std::string_view key : keys) {
      RETURN_IF_ERROR(verify_rows_through(*inode_, key, key));
      const auto row = inode_->rows->find(key);
      if (!visit(key, row == inode_->rows->end() ? std::string_view() : row->second)) break;
    }
    return absl::OkStatus();
  }

  // Half of the absent keys are false positives, so callers take both paths.
  bool may_contain(std::string_view key) const override {
    return storage::contains_key(inode_->latent_damage, key) ||
           storage::contains_key(inode_->known_damage, key) ||
           std::reduce(key.begin(), key.end(), 0) % 2 != 0 || inode_->rows->contains(key);
  }

  std::vector<KeyRange> get_damaged_ranges() const override { return inode_->known_damage; }

  std::shared_ptr<const storage::EngineSnapshot> create_snapshot() override {
    return std::make_shared<MemorySnapshot>(*inode_);
  }

  std::unique_ptr<storage::BatchWriter> create_batch() override {
    return std::make_unique<MemoryBatch>(disk_, *inode_);
  }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<Inode> inode_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<storage::Engine>> open_memory_engine(SimulatedDisk& disk,
                                                                    const std::string& directory) {
  RETURN_IF_ERROR(disk.create_directories(directory));
  ASSIGN_OR_RETURN(auto inode, disk.open_inode(directory + "/rows"));
  if (!inode->rows) inode->rows = std::make_shared<EngineRows>();
  return std::make_unique<MemoryEngine>(disk, std::move(inode));
}

}  // namespace hivegraph::simulation
