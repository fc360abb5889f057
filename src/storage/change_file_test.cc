#include "storage/change_file.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include "simulated_runtime/simulation.h"

namespace hivegraph::storage {
namespace {

// An extent does not record the size of its parts, so that size must not change.
TEST(ChangeFileTest, ReadsScatteredPartsOfStoreVersion1) {
  constexpr size_t part_size_bytes = 256 * kibibyte;
  ChangeListWriter changes;
  changes.add_change("key", Splice::replace_value(std::string(300 * kibibyte, 'v')));
  std::string content(changes.view().substr(part_size_bytes));
  content.resize(part_size_bytes);
  content += changes.view().substr(0, part_size_bytes);
  simulation::Simulation simulation(/*seed=*/1);
  simulation::SimulatedDisk& disk = simulation.add_machine("node").disk;
  ASSERT_EQ(disk.write_file("changes", content), absl::OkStatus());

  ChangeFile file(disk, "changes",
                  {{.size_bytes = changes.size(),
                    .checksum = XXH3_64bits(changes.view().data(), changes.size()),
                    .part_offsets = {part_size_bytes, 0}}});
  const auto engine = simulation::open_memory_engine(disk, "engine").value();
  const auto batch = engine->create_batch();
  ASSERT_EQ(file.write_to(*batch), absl::OkStatus());
  ASSERT_EQ(batch->commit(), absl::OkStatus());
  std::string rows;
  const auto add_row = [&](auto key, auto value) {
    return !rows.append(key).append(value).empty();
  };
  ASSERT_EQ(engine->create_snapshot()->scan({"a", "z"}, add_row), absl::OkStatus());
  EXPECT_TRUE(rows == "key" + std::string(300 * kibibyte, 'v'));
}

}  // namespace
}  // namespace hivegraph::storage
