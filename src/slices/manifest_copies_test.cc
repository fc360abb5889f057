// Starts after a checkpoint that has replaced only the first copy of its manifest.
#include "slices/testing/store_fixture.h"

namespace hivegraph::slices::testing {
namespace {

class ManifestCopiesTest : public StoreFixture {
 protected:
  // The first copy has log position 2 and 20 links in a list, and the second has 1 and 10.
  void SetUp() override {
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    ShardRows& shard = install_lists(100, 10);
    ASSERT_EQ(node.write_checkpoint(1), absl::OkStatus());
    change_links(shard, 0, 10, 20, /*is_deletion=*/false);
    node.file_system.intercept = [](DiskCall call, const std::string& path) {
      return call == DiskCall::Replace && path.ends_with(second_copy_suffix)
                 ? std::optional(absl::UnavailableError("input/output error"))
                 : std::nullopt;
    };
    ASSERT_FALSE(node.write_checkpoint(2).ok());
    node.stop_node(/*loses_power=*/true);
    node.file_system.intercept = nullptr;
    first_copy_path_ = node.list_paths("manifest").at(0);
  }

  // Runs a start whose writes fail, and whose reads of the first copy return `read_status`.
  void fail_start(const std::optional<absl::Status>& read_status) {
    node.file_system.intercept = [&](DiskCall call, const std::string& path) {
      if (call == DiskCall::Write) return std::optional(absl::UnavailableError("output error"));
      return call == DiskCall::Read && path == first_copy_path_ ? read_status : std::nullopt;
    };
    EXPECT_FALSE(node.start_node().ok());
    node.stop_node(/*loses_power=*/true);
    node.file_system.intercept = nullptr;
  }

  void expect_checkpoint(uint64_t log_position) {
    ASSERT_EQ(node.start_node(), absl::OkStatus());
    EXPECT_EQ(get_store().get_recovered_state().log_position, log_position);
    const absl::StatusOr<uint64_t> link_count = count_links(*get_store().find_shard(first_id), 0);
    ASSERT_EQ(link_count.status(), absl::OkStatus());
    EXPECT_EQ(*link_count, 10 * log_position);
  }

  std::string first_copy_path_;
};

TEST_F(ManifestCopiesTest, FirstCopySurvivesFailedStart) {
  fail_start(std::nullopt);
  expect_checkpoint(2);
}

TEST_F(ManifestCopiesTest, OlderSecondCopyKeepsItsFiles) {
  node.get_content(first_copy_path_)[40] ^= 1;
  expect_checkpoint(1);
}

TEST_F(ManifestCopiesTest, FirstCopyIsNotUsedAfterFailedStartThatCouldNotReadIt) {
  fail_start(absl::UnavailableError("input/output error"));
  expect_checkpoint(1);
}

TEST_F(ManifestCopiesTest, FirstCopyIsNotUsedAfterFailedStartThatReadWrongBytes) {
  fail_start(absl::OkStatus());
  expect_checkpoint(1);
}

}  // namespace
}  // namespace hivegraph::slices::testing
