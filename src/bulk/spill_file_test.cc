#include "bulk/spill_file.h"

#include <gtest/gtest.h>

#include <filesystem>

namespace hivegraph::bulk {
namespace {

uint64_t measure_spill_bytes() {
  uint64_t size_bytes = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const std::string name = std::filesystem::read_symlink(entry).filename();
    if (name.starts_with("hivegraph-") && name.ends_with("(deleted)"))
      size_bytes += entry.file_size();
  }
  return size_bytes;
}

TEST(SpillQueueTest, TakesOnlyTheSpaceOfItsRecordsAtAnyRecordSize) {
  constexpr uint64_t record_count = 50;
  SpillFile file;
  for (const size_t size_bytes : {40'000, 65'536, 32'740, 32'730, 17'000, 1000, 0}) {
    const auto make_properties = [&](uint64_t index) {
      return std::string(size_bytes, static_cast<char>(index));
    };
    SpillQueue run(file);
    SpillQueue pass(file);
    for (uint64_t index = 0; index < record_count; ++index) {
      run.push_record({{index, 1, 2}, make_properties(index)});
    }
    while (const auto record = run.pop_record()) pass.push_record(*record);
    EXPECT_LE(measure_spill_bytes(), (record_count * (get_encoded_size({}) + size_bytes)) +
                                         SpillFile::chunk_capacity_bytes);
    for (uint64_t index = 0; index < record_count; ++index) {
      const EdgeRecord record = pass.pop_record().value();
      EXPECT_TRUE((record.edge == TimedEdge{index, 1, 2}));
      EXPECT_TRUE(record.properties == make_properties(index));
    }
    EXPECT_FALSE(pass.pop_record());
    EXPECT_EQ(measure_spill_bytes(), 0);
  }
}

TEST(SpillFileTest, ReusesItsMemoryBeforeItUsesTheFile) {
  const std::string bytes(SpillFile::chunk_capacity_bytes, 'a');
  SpillFile file(bytes.size());
  SpillFile::Chunk first = file.write_chunk(bytes);
  const char* const block = first.bytes.get();
  EXPECT_EQ(measure_spill_bytes(), 0);
  SpillFile::Chunk second = file.write_chunk("b");
  EXPECT_EQ(measure_spill_bytes(), 1);
  ByteBuffer output;
  file.take_chunk(std::move(first), output);
  file.take_chunk(std::move(second), output);
  EXPECT_TRUE(output.view() == bytes + "b");
  EXPECT_EQ(file.write_chunk(bytes).bytes.get(), block);
}

}  // namespace
}  // namespace hivegraph::bulk
