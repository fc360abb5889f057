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

TEST_F(MissingDiskTest, FindsTheVisibleMountOfADirectory) {
  const std::string table_path = root_ + "/mountinfo";
  std::ofstream(table_path) << fmt::format(
      "2 1 8:1 / {0}/disk/hidden rw - ext4 /dev/vda rw\n"
      "1 0 8:0 / / rw - ext4 /dev/root rw\n"
      "3 1 8:2 / {0}/disk rw - ext4 /dev/vdb rw\n"
      "4 1 8:0 /mnt/data {0}/bind\\040mount rw - ext4 /dev/root rw\n"
      "5 4 8:3 /data {0}/bind\\040mount rw - ext4 /dev/vdc rw\n",
      root_);
  const auto find_mount = [&](const char* path) {
    return find_store_mount(root_ + path, table_path);
  };
  EXPECT_EQ(find_mount("/disk"), (cluster::StoreMount{root_ + "/disk", 0}));
  EXPECT_EQ(find_mount("/disk/hidden/data"), (cluster::StoreMount{root_ + "/disk", 0}));
  EXPECT_EQ(find_mount("/disk2"), (cluster::StoreMount{"/", 0}));
  EXPECT_EQ(find_mount("/bind mount/data"), (cluster::StoreMount{root_ + "/bind mount", 1}));
  EXPECT_EQ(find_store_mount(root_, root_ + "/absent"), cluster::StoreMount());
}

}  // namespace
}  // namespace hivegraph::server
