#include "legacy/rocksdb_damage.h"

#include <rocksdb/merge_operator.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>
#include <xxhash.h>

#include <set>

#include "base/bytes.h"

namespace hivegraph::legacy {
namespace {

// A compression type, which is zero, and the checksum.
constexpr size_t block_trailer_size_bytes = 1 + sizeof(uint32_t);

// `block` includes its trailer.
uint32_t compute_checksum(std::span<const char> block) {
  return static_cast<uint32_t>(XXH3_64bits(block.data(), block.size() - block_trailer_size_bytes));
}

bool is_intact_block(std::span<const char> block) {
  const std::span<const char> trailer = block.last(block_trailer_size_bytes);
  return trailer[0] == 0 && load_value<uint32_t>(&trailer[1]) == compute_checksum(block);
}

std::string create_empty_block(size_t size_bytes) {
  std::string block(size_bytes, '\0');
  store_value(&block[size_bytes - sizeof(uint32_t)], compute_checksum(block));
  return block;
}

// Gives each patched key an empty value, which no other key has.
class PatchMarker final : public rocksdb::MergeOperator {
 public:
  const char* Name() const override { return "hivegraph.patch"; }

  bool FullMergeV2(const MergeOperationInput& /*input*/,
                   MergeOperationOutput* output) const override {
    output->new_value.clear();
    return true;
  }
};

rocksdb::Options make_options(rocksdb::Env& environment) {
  rocksdb::Options options;
  options.env = &environment;
  options.merge_operator = std::make_shared<PatchMarker>();
  options.max_sequential_skip_in_iterations = UINT64_MAX;  // A seek would skip blocks.
  rocksdb::BlockBasedTableOptions table_options;
  table_options.no_block_cache = true;
  table_options.max_auto_readahead_size = 0;  // Each read of an iterator is then one block.
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  return options;
}

class TableInspector {
 public:
  TableInspector(const KeyRange& range, std::set<uint64_t> recorded_offsets)
      : range_(range), recorded_offsets_(std::move(recorded_offsets)) {}

  void filter_read(uint64_t offset, std::span<char> bytes) {
    if (reads_blocks_ && bytes.size() >= block_trailer_size_bytes) {
      const bool is_recorded = recorded_offsets_.contains(offset);
      if (is_recorded || !is_intact_block(bytes)) {
        damage_.empty_blocks[offset] = create_empty_block(bytes.size());
        has_new_damage_ |= !is_recorded;
      }
    }
    damage_.clear_lost_blocks(offset, bytes);
  }

  TableDamage inspect_table(rocksdb::Env& environment, const std::string& name) {
    rocksdb::SstFileReader reader(make_options(environment));
    if (reader.Open(fmt::format("{}/{}", virtual_directory, name)).ok()) {
      rocksdb::ReadOptions options;
      options.readahead_size = mebibyte;
      if (recorded_offsets_.empty() && reader.VerifyChecksum(options).ok()) return {};
      // The verification also reads each lost block again, and the metadata.
      if (find_lost_blocks(reader) && reader.VerifyChecksum(options).ok()) return damage_;
    }
    return {.is_unreadable = true, .new_ranges = {range_}};
  }

 private:
  // A range includes the readable keys on both sides, whose other versions can be in a lost block.
  bool find_lost_blocks(rocksdb::SstFileReader& reader) {
    reads_blocks_ = true;
    const std::unique_ptr<rocksdb::Iterator> row(reader.NewIterator(rocksdb::ReadOptions()));
    std::string previous_key = range_.start;
    bool is_range_open = false;
    for (row->SeekToFirst();; row->Next()) {
      const bool has_new_damage = std::exchange(has_new_damage_, false);
      if (has_new_damage && !std::exchange(is_range_open, true)) {
        damage_.new_ranges.push_back({previous_key, range_.end});
      }
      if (!row->Valid()) break;
      previous_key = row->key().ToStringView();
      // The iterator reads past a patched key, so the lost block can follow that key.
      if (has_new_damage && row->value().empty()) continue;
      if (std::exchange(is_range_open, false)) damage_.new_ranges.back().end = previous_key + '\0';
    }
    reads_blocks_ = false;
    return row->status().ok();
  }

  const KeyRange& range_;
  const std::set<uint64_t> recorded_offsets_;
  TableDamage damage_;
  bool reads_blocks_ = false;    // Whether each read is of one whole block.
  bool has_new_damage_ = false;  // Since the previous row.
};

}  // namespace

void TableDamage::clear_lost_blocks(uint64_t offset, std::span<char> bytes) const {
  auto block = empty_blocks.upper_bound(offset);
  if (block != empty_blocks.begin()) --block;
  for (; block != empty_blocks.end() && block->first < offset + bytes.size(); ++block) {
    const auto& [block_offset, content] = *block;
    const uint64_t start = std::max(offset, block_offset);
    if (start >= block_offset + content.size()) continue;
    content.copy(&bytes[start - offset], offset + bytes.size() - start, start - block_offset);
  }
}

TableDamage inspect_table(FileSystem& file_system, const std::string& directory,
                          const std::string& name, const KeyRange& range,
                          const DamageRecord& record, ReadMonitor& monitor) {
  std::set<uint64_t> recorded_offsets;
  for (const DamageRecord::Finding& finding : record.findings) {
    if (finding.table_name != name) continue;
    if (finding.is_unreadable) return {.is_unreadable = true};
    recorded_offsets.insert(finding.block_offsets.begin(), finding.block_offsets.end());
  }
  TableInspector inspector(range, std::move(recorded_offsets));
  const std::unique_ptr<rocksdb::Env> environment = create_read_only_environment(
      file_system, directory, /*manifest_content=*/"", monitor,
      [&](const std::string& /*table_name*/, uint64_t offset, std::span<char> bytes) {
        inspector.filter_read(offset, bytes);
      });
  return inspector.inspect_table(*environment, name);
}

}  // namespace hivegraph::legacy
