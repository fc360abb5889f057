#include "simulated_runtime/memory_engine.h"

#include <numeric>
#include <utility>
#include <vector>

#include "storage/patch.h"

namespace hivegraph::simulation {
namespace {

absl::Status verify_rows(const Inode& inode) {
  return inode.has_corrupt_rows ? absl::DataLossError("engine checksum mismatch")
                                : absl::OkStatus();
}

class MemorySnapshot final : public storage::EngineSnapshot {
 public:
  explicit MemorySnapshot(const Inode& inode) : inode_(inode), rows_(inode.rows) {}

  absl::Status scan(const KeyRange& range, storage::ScanVisitor visit) const override {
    RETURN_IF_ERROR(verify_rows(inode_));
    auto row = rows_->lower_bound(range.start);
    while (row != rows_->end() && row->first < range.end && visit(row->first, row->second)) ++row;
    return absl::OkStatus();
  }

 private:
  const Inode& inode_;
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
    RETURN_IF_ERROR(verify_rows(*inode_));
    for (const std::string_view key : keys) {
      const auto row = inode_->rows->find(key);
      if (!visit(key, row == inode_->rows->end() ? std::string_view() : row->second)) break;
    }
    return absl::OkStatus();
  }

  // Half of the absent keys are false positives, so callers take both paths.
  bool may_contain(std::string_view key) const override {
    return inode_->has_corrupt_rows || std::reduce(key.begin(), key.end(), 0) % 2 != 0 ||
           inode_->rows->contains(key);
  }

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
