#include "slices/image_reader.h"

#include <gmock/gmock.h>

#include <map>

#include "simulated_runtime/simulation.h"
#include "slices/image_editor.h"

namespace hivegraph::slices {
namespace {

using Rows = std::map<std::string, std::string>;
using testing::ElementsAre;
using testing::IsEmpty;

struct RowMap final : RowSink {
  bool add_row(std::string_view key, std::string_view value) override {
    EXPECT_TRUE(rows.empty() || rows.rbegin()->first < key);
    rows.emplace(key, value);
    return true;
  }

  Rows rows;
};

// One slice of general rows, with a base of about 50 pages and two saved chunks.
class ImageReaderTest : public testing::Test {
 protected:
  static constexpr RowFamily family = RowFamily::General;

  void SetUp() override {
    ShardBuilder builder(*directory_, {"a", "z"});
    for (int index = 0; index < 2000; ++index) {
      const std::string key = fmt::format("k{:04}", index);
      expected_rows_[key] = fmt::format("{:90}", index);
      ASSERT_EQ(builder.add_row(family, key, expected_rows_[key]), absl::OkStatus());
    }
    image_ = builder.finish(ShardId{1}, Lane{}, "").value();
    FileWriter writer(*directory_, FileKind::Deltas);
    for (const Delta delta : {Delta{"k0001", "first", false}, Delta{"k1999", "second", false}}) {
      ByteBuffer bytes;
      delta.append_to(bytes);
      get_slice().chunks.push_back({.extent = writer.append_extent(bytes.view()).value()});
      expected_rows_[std::string(delta.key)] = delta.value;
    }
    ASSERT_EQ(writer.finish().status(), absl::OkStatus());
  }

  SliceImage& get_slice() { return image_.slices[family].at(0); }

  void damage_byte(const FileExtent& extent, uint64_t offset) {
    machine_.disk.open_inode(directory_->get_path(*extent.file)).value()->content.at(offset) ^= 1;
  }
  void damage_extent(const FileExtent& extent) { damage_byte(extent, extent.offset); }
  void damage_page(size_t page) { damage_byte(get_slice().page_table, page * block_size_bytes); }

  void erase_expected_rows(const KeyRanges& ranges) {
    for (const KeyRange& range : ranges) {
      expected_rows_.erase(expected_rows_.lower_bound(range.start),
                           expected_rows_.lower_bound(range.end));
    }
  }

  // Returns the damaged ranges.
  KeyRanges expect_intact_rows(SliceDirectory& directory, const ShardImage& image,
                               DamagedChunks damaged_chunks = DamagedChunks::SkipSlice) {
    RowMap sink;
    const KeyRanges ranges =
        scan_intact_rows(directory, image.slices[family], image.range, sink, damaged_chunks)
            .value();
    erase_expected_rows(ranges);
    EXPECT_EQ(sink.rows, expected_rows_);
    return ranges;
  }

  simulation::Simulation simulation_{1};
  simulation::Machine& machine_ = simulation_.add_machine("node");
  simulation::SimulatedRuntime runtime_{machine_, /*reactor_count=*/2};
  std::unique_ptr<SliceDirectory> directory_ = SliceDirectory::open(runtime_, {"/slices"}).value();
  ShardImage image_;
  Rows expected_rows_;
};

TEST_F(ImageReaderTest, DamagedPagesCostOnlyTheirOwnKeys) {
  for (const size_t page : {0, 20, 21, 30}) damage_page(page);
  const KeyRanges ranges = expect_intact_rows(*directory_, image_);
  ASSERT_EQ(ranges.size(), 3);
  EXPECT_EQ(ranges.front().start, "a");
  EXPECT_GT(expected_rows_.size(), 2000 - 4 * block_size_bytes / 90);
}

TEST_F(ImageReaderTest, DamagedPageTableCostsItsSlice) {
  damage_extent(get_slice().page_table);
  EXPECT_THAT(expect_intact_rows(*directory_, image_), ElementsAre(image_.range));
}

TEST_F(ImageReaderTest, ParityRepairsOneBlockOrAShortBurstAnywhereInADeltaFile) {
  FileWriter writer(*directory_, FileKind::Deltas);
  for (const char* key : {"k0002", "k0003", "k0004"}) {
    expected_rows_[key] = std::string(7000, key[4]);
    ByteBuffer bytes;
    Delta{key, expected_rows_[key], false}.append_to(bytes);
    get_slice().chunks.push_back({.extent = writer.append_extent(bytes.view()).value()});
  }
  const uint64_t size_bytes = writer.finish().value();
  const FileExtent extent = get_slice().chunks.back().extent;
  for (uint64_t start = 0; start + block_size_bytes <= size_bytes; start += 512) {
    const uint64_t end = start + (block_size_bytes / (start % block_size_bytes == 0 ? 1 : 2));
    for (uint64_t offset = start; offset < end; ++offset) damage_byte(extent, offset);
    EXPECT_THAT(expect_intact_rows(*directory_, image_), IsEmpty()) << start;
    for (uint64_t offset = start; offset < end; ++offset) damage_byte(extent, offset);
  }
  damage_extent(extent);
  EXPECT_THAT(copy_slices(*directory_, *directory_, CopiedSlices::Damaged, image_).value()[family],
              IsEmpty());
  EXPECT_THAT(get_slice().chunks, IsEmpty());
  EXPECT_THAT(expect_intact_rows(*directory_, image_), IsEmpty());
}

TEST_F(ImageReaderTest, UnrepairableChunkCostsItsSliceUnlessOutdatedRowsAreAccepted) {
  damage_extent(get_slice().chunks.front().extent);
  damage_byte(get_slice().chunks.front().extent, block_size_bytes + 1);  // In the parity.
  expected_rows_["k0001"] = fmt::format("{:90}", 1);
  EXPECT_THAT(expect_intact_rows(*directory_, image_, DamagedChunks::SkipChunk), IsEmpty());
  EXPECT_THAT(expect_intact_rows(*directory_, image_), ElementsAre(image_.range));
}

TEST_F(ImageReaderTest, CopiesOnlyDamagedSlicesWithinOneDirectory) {
  const auto original_file = get_slice().page_table.file;
  EXPECT_THAT(copy_slices(*directory_, *directory_, CopiedSlices::Damaged, image_).value()[family],
              IsEmpty());
  EXPECT_EQ(get_slice().page_table.file, original_file);
  damage_page(7);
  image_.is_damaged = true;
  const KeyRanges lost_ranges =
      copy_slices(*directory_, *directory_, CopiedSlices::Damaged, image_).value()[family];
  ASSERT_EQ(lost_ranges.size(), 1);
  erase_expected_rows(lost_ranges);
  EXPECT_THAT(expect_intact_rows(*directory_, image_), IsEmpty());
  EXPECT_FALSE(image_.is_damaged);
}

TEST_F(ImageReaderTest, EditsSurviveSplitsMergesAndACopyToAnotherDirectory) {
  ImageEditor left(image_);
  ImageEditor right = left.split_at("k1000");
  storage::MutationBatch batch;
  batch.delete_row(family, "k0500");
  batch.put_row(family, "k1500", "edited");
  for (ImageEditor* editor : {&left, &right}) editor->apply_batch(batch);
  left.append_image(std::move(right));
  left.replace_slices(family, {{.range = {"k0900", "k1100"}}});
  expected_rows_.erase("k0500");
  expected_rows_["k1500"] = "edited";
  erase_expected_rows({{"k0900", "k1100"}});
  ShardImage image = left.create_image();
  EXPECT_THAT(expect_intact_rows(*directory_, image), IsEmpty());

  const auto other_directory = SliceDirectory::open(runtime_, {"/other"}).value();
  machine_.disk.set_free_bytes(0);
  EXPECT_TRUE(absl::IsResourceExhausted(
      copy_slices(*directory_, *other_directory, CopiedSlices::Unsaved, image).status()));
  machine_.disk.set_free_bytes(simulation::SimulatedDisk::capacity_bytes);
  ASSERT_TRUE(copy_slices(*directory_, *other_directory, CopiedSlices::Unsaved, image).ok());
  EXPECT_THAT(expect_intact_rows(*other_directory, image), IsEmpty());
}

TEST_F(ImageReaderTest, ReadOnlyDirectoryNeedsNeitherTheLayoutNorTheOtherManifests) {
  ASSERT_TRUE(directory_->commit_manifest(1, {.shards = {image_}}).ok());
  for (const std::string suffix : {"", ".copy"}) {
    ASSERT_EQ(machine_.disk.write_file("/slices/manifest-1-0" + suffix, "damaged"),
              absl::OkStatus());
    ASSERT_EQ(machine_.disk.remove_path("/slices/layout" + suffix), absl::OkStatus());
  }
  ASSERT_EQ(machine_.disk.remove_path("/slices/manifest-1-1"), absl::OkStatus());
  const std::vector<std::string> names = machine_.disk.list_directory("/slices").value();
  std::vector<Manifest> manifests;
  const auto directory = SliceDirectory::open_read_only(runtime_, "/slices",
                                                        directory_->get_read_executor(), manifests)
                             .value();
  ASSERT_EQ(manifests.size(), 1);
  EXPECT_THAT(expect_intact_rows(*directory, manifests.front().shards.at(0)), IsEmpty());
  EXPECT_EQ(machine_.disk.list_directory("/slices").value(), names);
}

}  // namespace
}  // namespace hivegraph::slices
