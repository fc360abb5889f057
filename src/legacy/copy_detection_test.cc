#include "legacy/copy_detection.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "cluster/progress_files.h"
#include "cluster/record_file.h"
#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"

namespace hivegraph::legacy {
namespace {

namespace fs = std::filesystem;

class Version1StoreTest : public testing::Test {
 protected:
  void SetUp() override {
    struct Version1Identity {
      NodeId node{1};
      NodeId predecessor{};
      uint64_t start_count = 1;
      FileIdentity marker;
    };
    fs::create_directories(directory_.get_log_path());
    replace_file("marker-1", "1");
    write_record(
        "identity",
        encode(Version1Identity{
            .marker = file_system_.get_identity(directory_.get_path("marker-1")).value()}));
    replace_file("metadata", "");
    save_progress();
    ASSERT_FALSE(is_store_copy(file_system_, directory_).value());
  }

  void write_record(std::string_view name, std::string_view payload) {
    ASSERT_EQ(cluster::write_record_file(file_system_, directory_.get_path(name), payload, 1),
              absl::OkStatus());
  }

  // The record is `record_age` older than its file.
  void save_progress(Duration record_age = 0s) {
    std::this_thread::sleep_for(11ms);  // File times have the resolution of the timer tick.
    replace_file("progress", "");
    const FileIdentity file = file_system_.get_identity(directory_.get_path("progress")).value();
    write_record("record", encode(cluster::ProgressRecord{
                               .wall_time = WallTime(Duration(file.birth_time_ns)) - record_age}));
    write_in_place("progress", file_system_.read_file(directory_.get_path("record")).value());
  }

  void stop_cleanly() { replace_file("metadata", ""); }
  void change_marker_mode() {
    fs::permissions(directory_.get_path("marker-1"), fs::perms::group_read, fs::perm_options::add);
  }

  void replace_file(std::string_view name, std::string_view content) {
    ASSERT_EQ(file_system_.write_file(directory_.get_path(name), content), absl::OkStatus());
  }
  void write_in_place(std::string_view name, std::string_view content) {
    std::ofstream(directory_.get_path(name)) << content;
  }

  // The second conversion stands for one that a crash has interrupted at its end.
  bool is_original_after_conversion() {
    const bool is_copy = is_store_copy(file_system_, directory_).value();
    for (int attempt = 0; attempt < 2; ++attempt) {
      EXPECT_EQ(convert_progress_files(file_system_, directory_, is_copy), absl::OkStatus());
    }
    EXPECT_FALSE(fs::exists(directory_.get_path("marker-1")));
    return cluster::ProgressFiles::open_files(file_system_, directory_)->are_files_original();
  }

  TemporaryDirectory temporary_directory_;
  FileSystem& file_system_ = get_system_file_system();
  cluster::DataDirectory directory_{file_system_, temporary_directory_.get_path("data")};
};

TEST_F(Version1StoreTest, KilledStoreIsNoCopy) { EXPECT_TRUE(is_original_after_conversion()); }

TEST_F(Version1StoreTest, ChangeOfModeAfterACleanStopIsNoCopy) {
  stop_cleanly();
  change_marker_mode();
  EXPECT_TRUE(is_original_after_conversion());
}

TEST_F(Version1StoreTest, DetectsACopyOfTheLastRunThatIsRestoredInPlace) {
  save_progress(/*record_age=*/1s);
  stop_cleanly();
  write_in_place("marker-1", "1");
  EXPECT_FALSE(is_original_after_conversion());
}

TEST_F(Version1StoreTest, DetectsACurrentCopyThatIsRestoredInPlaceAfterACrash) {
  write_in_place("marker-1", "1");
  EXPECT_FALSE(is_original_after_conversion());
}

TEST_F(Version1StoreTest, DetectsAReplacedMarker) {
  stop_cleanly();
  replace_file("marker-1", "1");
  EXPECT_FALSE(is_original_after_conversion());
}

// An expected failure: the files equal those of a current copy that is restored in place.
TEST_F(Version1StoreTest, KnownIssueChangeOfModeAfterACrashCountsAsACopy) {
  change_marker_mode();
  const bool is_original = is_original_after_conversion();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_original), "is_original");
}

}  // namespace
}  // namespace hivegraph::legacy
