#include "bulk/pass_barrier.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace hivegraph::bulk {
namespace {

TEST(PassBarrierTest, EndsPhaseOnlyAfterEveryOfferedBatchIsWritten) {
  constexpr size_t helper_count = 3;
  constexpr size_t phase_count = 20;
  PassBarrier barrier(helper_count + 2);
  barrier.remove_worker();
  std::atomic<size_t> written_bytes = 0;
  std::vector<std::jthread> helpers(helper_count);
  for (std::jthread& helper : helpers) {
    helper = std::jthread([&] {
      for (size_t phase = 0; phase < phase_count; ++phase) {
        while (const auto batch = barrier.wait_for_batch()) written_bytes += batch->size();
      }
    });
  }
  for (size_t phase = 1; phase <= phase_count; ++phase) {
    for (int count = 0; count < 10; ++count) {
      ByteBuffer batch;
      batch.append("x");
      while (!barrier.offer_batch(batch)) std::this_thread::yield();
    }
    while (const auto batch = barrier.wait_for_batch()) written_bytes += batch->size();
    EXPECT_EQ(written_bytes, 10 * phase);
  }
}

}  // namespace
}  // namespace hivegraph::bulk
