#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>

#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"

namespace hivegraph {
namespace {

class SystemFileSystemTest : public testing::TestWithParam<std::string> {
 protected:
  TemporaryDirectory directory{GetParam()};
  FileSystem& files = get_system_file_system();
};

TEST_P(SystemFileSystemTest, ReadsAlignedWritesAndStopsAtEndOfFile) {
  constexpr size_t block_size_bytes = File::alignment_bytes;
  alignas(block_size_bytes) std::array<char, 3 * block_size_bytes> buffer;
  buffer.fill('x');
  const auto file = files.open_file(directory.get_path("segment"));
  ASSERT_EQ(file.status(), absl::OkStatus());
  ASSERT_TRUE((*file)->write_at(block_size_bytes, {buffer.data(), block_size_bytes}).ok());
  ASSERT_TRUE((*file)->sync().ok());

  buffer.fill('y');
  EXPECT_EQ((*file)->read_at(0, buffer).value(), 2 * block_size_bytes);
  EXPECT_EQ(buffer[0], '\0');
  EXPECT_EQ(buffer[block_size_bytes], 'x');
}

TEST_P(SystemFileSystemTest, IdentityDiffersForCopy) {
  const std::string path = directory.get_path("marker");
  ASSERT_TRUE(files.write_file(path, "content").ok());
  const FileIdentity identity = files.get_identity(path).value();
  std::filesystem::copy(path, directory.get_path("copy"));
  EXPECT_EQ(files.get_identity(path).value(), identity);
  EXPECT_NE(files.get_identity(directory.get_path("copy")).value(), identity);
}

TEST_P(SystemFileSystemTest, CreatesRenamesAndRemovesDirectories) {
  ASSERT_TRUE(files.create_directories(directory.get_path("a/b/")).ok());
  ASSERT_TRUE(files.write_file(directory.get_path("a/a"), "content").ok());
  ASSERT_TRUE(files.rename_path(directory.get_path("a"), directory.get_path("c")).ok());
  EXPECT_THAT(files.list_directory(directory.get_path("c")).value(),
              testing::ElementsAre("a", "b"));
  EXPECT_EQ(files.read_file(directory.get_path("c/a")).value(), "content");

  ASSERT_TRUE(files.remove_path(directory.get_path("c")).ok());
  EXPECT_TRUE(files.remove_path(directory.get_path("c")).ok());
  EXPECT_TRUE(absl::IsNotFound(files.list_directory(directory.get_path("c")).status()));
  EXPECT_TRUE(absl::IsNotFound(files.read_file(directory.get_path("c/a")).status()));
}

INSTANTIATE_TEST_SUITE_P(DiskAndMemory, SystemFileSystemTest,
                         testing::Values(testing::TempDir(), "/dev/shm"));

}  // namespace
}  // namespace hivegraph
