#include "runtime/task.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>

namespace hivegraph {
namespace {

Task<int> await_number(Callback<int>& callback, [[maybe_unused]] std::shared_ptr<int> resource) {
  co_return co_await await_callback<int>([&](auto on_done) { callback = std::move(on_done); });
}

Task<int> double_number(Callback<int>& callback, std::shared_ptr<int> resource) {
  co_return 2 * co_await await_number(callback, resource);
}

TEST(TaskTest, PassesResultThroughChain) {
  Callback<int> callback;
  const auto resource = std::make_shared<int>();
  int result = 0;
  spawn_task(double_number(callback, resource), [&](int value) { result = value; });
  callback(21);
  EXPECT_EQ(result, 42);
  EXPECT_EQ(resource.use_count(), 1);
}

TEST(TaskTest, DestroysChainWithUninvokedCallback) {
  Callback<int> callback;
  const auto resource = std::make_shared<int>();
  spawn_task(double_number(callback, resource), [resource](int) { FAIL(); });
  EXPECT_GT(resource.use_count(), 1);
  callback = nullptr;
  EXPECT_EQ(resource.use_count(), 1);
}

TEST(TaskTest, DestroysChainWhenCallbackIsDroppedBeforeSuspension) {
  const auto resource = std::make_shared<int>();
  spawn_task([]() -> Task<> { co_await await_callback([](Callback<>) {}); }(),
             [resource] { FAIL(); });
  EXPECT_EQ(resource.use_count(), 1);
}

Task<size_t> sum_synchronous_sizes(size_t call_count) {
  size_t size_bytes = 0;
  for (size_t index = 0; index < call_count; ++index) {
    const auto text = co_await await_callback<absl::StatusOr<std::string>>(
        [](Callback<absl::StatusOr<std::string_view>> on_done) { on_done("ab"); });
    size_bytes += text->size();
  }
  co_return size_bytes;
}

TEST(TaskTest, SynchronousCompletionsDoNotGrowStack) {
  size_t result = 0;
  spawn_task(sum_synchronous_sizes(500'000), [&](size_t value) { result = value; });
  EXPECT_EQ(result, 1'000'000);
}

}  // namespace
}  // namespace hivegraph
