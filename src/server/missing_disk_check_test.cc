#include "server/missing_disk_check.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace hivegraph::server {
namespace {

using testing::HasSubstr;

class MissingDiskTest : public testing::Test {
 protected:
  MissingDiskTest() {
    std::filesystem::create_directories(root_ + "/disk");
    write_table(tables_.configured_path);
  }
  ~MissingDiskTest() override { std::filesystem::remove_all(root_); }

  void write_table(const std::string& path) const {
    std::ofstream(path) << "/dev/vdb " << root_ << "/disk ext4 nofail 0 2\n";
  }
  absl::Status check_directory(const std::string& path) const {
    return check_for_missing_disk(root_ + path, /*requires_store=*/false, tables_);
  }

  const std::string root_ =
      std::filesystem::canonical(testing::TempDir()) / fmt::format("missing-disk-{}", getpid());
  const MountTables tables_{root_ + "/fstab", root_ + "/mounts"};
};

TEST_F(MissingDiskTest, RefusesANewStoreUntilTheConfiguredDiskIsMounted) {
  EXPECT_THAT(check_directory("/disk").ToString(), HasSubstr("is not mounted"));
  EXPECT_THAT(check_directory("/disk/data").ToString(), HasSubstr("is not mounted"));
  write_table(tables_.mounted_path);
  EXPECT_EQ(check_directory("/disk/data"), absl::OkStatus());
}

TEST_F(MissingDiskTest, FollowsALinkInTheConfiguredMountPoint) {
  std::filesystem::rename(root_ + "/disk", root_ + "/target");
  std::filesystem::create_directory_symlink(root_ + "/target", root_ + "/disk");
  EXPECT_THAT(check_directory("/disk/data").ToString(), HasSubstr("is not mounted"));
}

TEST_F(MissingDiskTest, AcceptsAnExistingStoreAndADirectoryOnAnotherDisk) {
  EXPECT_EQ(check_directory("/disk2"), absl::OkStatus());
  std::filesystem::create_directories(root_ + "/disk/store");
  EXPECT_EQ(check_directory("/disk"), absl::OkStatus());
}

}  // namespace
}  // namespace hivegraph::server
