#include "kv/replica/transfer_pacer.h"

#include <gtest/gtest.h>

#include "simulated_runtime/simulation.h"

namespace hivegraph::kv {
namespace {

// Returns the milliseconds for 100 chunks, each of which takes 10 ms at the full rate.
int64_t time_transfer_ms(int requests_per_chunk) {
  simulation::Simulation simulation(/*seed=*/1);
  simulation::SimulatedRuntime runtime(simulation.add_machine("node"));
  Reactor& reactor = runtime.get_reactor(0);
  TransferPacer pacer(reactor, 100 * kibibyte);
  const MonotonicTime start_time = reactor.get_time();
  for (int chunk = 0; chunk < 100; ++chunk) {
    for (int count = 0; count < requests_per_chunk; ++count) pacer.record_request();
    bool is_reserved = false;
    spawn_task(pacer.reserve_bytes(kibibyte), [&] { is_reserved = true; });
    EXPECT_TRUE(simulation.run_until([&] { return is_reserved; }));
  }
  return (reactor.get_time() - start_time) / 1ms;
}

TEST(TransferPacerTest, LowersRateOnlyWhileBusy) {
  EXPECT_NEAR(time_transfer_ms(/*requests_per_chunk=*/100), 1000, 50);
  EXPECT_NEAR(time_transfer_ms(/*requests_per_chunk=*/1000), 4000, 200);
}

}  // namespace
}  // namespace hivegraph::kv
