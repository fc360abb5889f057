#include "cluster/recovering_runtime.h"

#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"

namespace hivegraph::cluster {
namespace {

TEST(RecoveringRuntimeTest, RestartsWhenManyThreadsReportDamageAtOnce) {
  constexpr int thread_count = 8;
  const TemporaryDirectory temporary_directory;
  const auto runtime = create_system_runtime({.reactor_count = 1}).value();
  DataDirectory directory(runtime->get_file_system(), temporary_directory.get_path("data"));
  ASSERT_EQ(directory.open_store(NodeId{1}), absl::OkStatus());
  RecoveringRuntime recovering_runtime(*runtime, directory);

  std::latch start_latch(thread_count);
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      start_latch.arrive_and_wait();
      recovering_runtime.request_stop(absl::DataLossError("damaged block"));
    });
  }
  threads.clear();

  EXPECT_EQ(runtime->run(), absl::AbortedError("damaged block"));
  EXPECT_EQ(directory.open_store(NodeId{2}), absl::DataLossError("damaged block"));
}

}  // namespace
}  // namespace hivegraph::cluster
