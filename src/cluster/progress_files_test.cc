#include "cluster/progress_files.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"

namespace hivegraph::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view segment_name = "log/0000000001.segment";

class ProgressFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(directory_.open_store(NodeId{1}), absl::OkStatus());
    replace_file(segment_name, "old");
    save_position(1);
  }

  // File times have the resolution of the kernel's timer tick, at most 10 ms.
  static void wait_for_next_file_time() { std::this_thread::sleep_for(11ms); }

  ProgressFiles open_files() { return ProgressFiles::open_files(file_system_, directory_).value(); }

  void save_position(storage::LogPosition position) {
    wait_for_next_file_time();
    ASSERT_EQ(open_files().save_record({.log_position = position}), absl::OkStatus());
  }

  std::string read_file(std::string_view name) {
    return file_system_.read_file(directory_.get_path(name)).value();
  }
  void replace_file(std::string_view name, std::string_view content) {
    ASSERT_EQ(file_system_.write_file(directory_.get_path(name), content), absl::OkStatus());
  }
  void write_in_place(std::string_view name, std::string_view content) {
    std::ofstream(directory_.get_path(name)) << content;
  }

  TemporaryDirectory temporary_directory_;
  std::unique_ptr<SystemRuntime> runtime_ = create_system_runtime({.reactor_count = 1}).value();
  FileSystem& file_system_ = runtime_->get_file_system();
  DataDirectory directory_{file_system_, temporary_directory_.get_path("data")};
};

TEST_F(ProgressFilesTest, WritesAndRecyclingOfTheLogAreNoCopy) {
  write_in_place(segment_name, "new");
  EXPECT_TRUE(open_files().are_files_original());
  fs::rename(directory_.get_path(segment_name), directory_.get_path("log/0000000002.segment"));
  EXPECT_TRUE(open_files().are_files_original());
}

TEST_F(ProgressFilesTest, ChangeOfModeIsNoCopy) {
  if (file_system_.get_identity(directory_.get_log_path())->birth_time_ns == 0) {
    GTEST_SKIP() << "the file system has no birth times";
  }
  wait_for_next_file_time();
  for (const auto& entry : fs::recursive_directory_iterator(directory_.get_path(""))) {
    fs::permissions(entry, fs::perms::group_write, fs::perm_options::add);
  }
  EXPECT_TRUE(open_files().are_files_original());
}

TEST_F(ProgressFilesTest, DetectsReplacedLogSegment) {
  replace_file(segment_name, "old");
  EXPECT_FALSE(open_files().are_files_original());
  save_position(1);
  EXPECT_TRUE(open_files().are_files_original());
}

TEST_F(ProgressFilesTest, DetectsRestoreInPlaceAfterAnyNumberOfSaves) {
  for (int save_count = 1; save_count <= 6; ++save_count) {
    const std::string first_content = read_file("progress");
    const std::string second_content = read_file("progress-2");
    for (int index = 0; index < save_count; ++index) save_position(2);
    ASSERT_TRUE(open_files().are_files_original());
    write_in_place("progress", first_content);
    write_in_place("progress-2", second_content);
    EXPECT_FALSE(open_files().are_files_original()) << save_count;
  }
}

TEST_F(ProgressFilesTest, DamagedNewestFileYieldsThePreviousRecordWithoutProof) {
  save_position(2);
  write_in_place("progress-2", "damaged");
  const ProgressFiles files = open_files();
  EXPECT_EQ(files.get_loaded_record().log_position, 1);
  EXPECT_FALSE(files.are_files_original());
}

}  // namespace
}  // namespace hivegraph::cluster
