#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/uio.h>

#include "runtime/async_reader.h"
#include "runtime/file_window.h"
#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"

namespace hivegraph {
namespace {

class AioReaderTest : public testing::Test {
 protected:
  void SetUp() override {
    while (content_.size() < 8 * mebibyte) content_ += std::to_string(content_.size());
    const std::string path = directory_.get_path("file");
    ASSERT_EQ(get_system_file_system().write_file(path, content_), absl::OkStatus());
    descriptor_ = open(path.c_str(), O_RDONLY | O_DIRECT | O_NOATIME | O_CLOEXEC);
    FileWindow window;
    const std::span<char> page = window.prepare_read(0, 1);
    const iovec destination{page.data(), page.size()};
    if (reader_ == nullptr ||
        (preadv2(descriptor_, &destination, 1, 0, RWF_NOWAIT) < 0 && errno != EAGAIN)) {
      GTEST_SKIP() << "the test needs AIO, direct I/O and RWF_NOWAIT";
    }
  }

  void TearDown() override { close(descriptor_); }

  // A full device queue fails a read, so an empty result is repeated a few times.
  void expect_read(int descriptor, uint64_t offset, size_t size_bytes, bool should_succeed,
                   int remaining_attempt_count = 100) {
    ++pending_count_;
    reader_->read_at(descriptor, offset, size_bytes, [=, this](std::string_view bytes) {
      if (bytes.empty() && should_succeed && remaining_attempt_count > 1) {
        expect_read(descriptor, offset, size_bytes, should_succeed, remaining_attempt_count - 1);
      } else {
        EXPECT_EQ(bytes, should_succeed ? content_.substr(offset, size_bytes) : "") << offset;
      }
      if (--pending_count_ == 0) runtime_->request_stop(absl::OkStatus());
    });
  }

  const TemporaryDirectory directory_;
  std::string content_;
  int descriptor_ = -1;
  size_t pending_count_ = 0;
  std::unique_ptr<SystemRuntime> runtime_ = *create_system_runtime({.reactor_count = 1});
  AsyncReader* reader_ = runtime_->get_reactor(0).get_async_reader();
};

TEST_F(AioReaderTest, CompletesMoreReadsThanItHasSlots) {
  for (size_t index = 0; index < 300; ++index) expect_read(descriptor_, index * 25'001, 100, true);
  EXPECT_EQ(runtime_->run(), absl::OkStatus());
}

TEST_F(AioReaderTest, ReturnsEachRangeOfMergedReads) {
  for (size_t offset = 600'000; offset > 0; offset -= 3000) {
    expect_read(descriptor_, offset, 4000, true);
    expect_read(descriptor_, (4 * mebibyte) - offset, 10, true);
  }
  EXPECT_EQ(runtime_->run(), absl::OkStatus());
}

TEST_F(AioReaderTest, FailsOnlyRefusedAndShortReads) {
  expect_read(descriptor_, 0, 10, true);
  expect_read(/*descriptor=*/-1, 0, 10, false);
  expect_read(descriptor_, content_.size() - 10, 10, true);
  expect_read(descriptor_, content_.size() - 10, 11, false);
  EXPECT_EQ(runtime_->run(), absl::OkStatus());
}

TEST_F(AioReaderTest, DestroysPendingCallbacksWhenRuntimeStops) {
  const auto resource = std::make_shared<int>();
  for (size_t index = 0; index < 100; ++index) {
    reader_->read_at(descriptor_, index * 50'000, 10, [resource](auto) { ADD_FAILURE(); });
  }
  runtime_->request_stop(absl::OkStatus());
  EXPECT_EQ(runtime_->run(), absl::OkStatus());
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace hivegraph
