#include "bench/driver/load_driver.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace hivegraph::bench {
namespace {

// Completes all pending operations 1 ms after the first of them was submitted.
class DelayingSession final : public StoreSession {
 public:
  DelayingSession(SessionContext context, size_t& max_pending_count)
      : context_(std::move(context)), max_pending_count_(max_pending_count) {}

  bool is_ready() const override { return true; }
  void flush_operations() override {}
  void submit_operation(Operation& operation) override {
    if (pending_.empty()) timer_->schedule_after(1ms);
    pending_.push_back(&operation);
    max_pending_count_ = std::max(max_pending_count_, pending_.size());
  }

 private:
  SessionContext context_;
  size_t& max_pending_count_;
  std::vector<Operation*> pending_;
  std::unique_ptr<Timer> timer_ = context_.reactor.create_timer([this] {
    for (Operation* operation : std::exchange(pending_, {})) context_.on_completed(*operation, {});
  });
};

struct DelayingStore final : Store {
  std::unique_ptr<StoreSession> open_session(SessionContext context) override {
    return std::make_unique<DelayingSession>(std::move(context), max_pending_count);
  }
  std::unique_ptr<EdgeSink> open_sink() override { return nullptr; }
  std::optional<std::string> read_value(const std::string& /*key*/) override { return {}; }
  void write_value(const std::string& /*key*/, const std::string& /*value*/) override {}

  size_t max_pending_count = 0;
};

struct FiniteSource final : OperationSource {
  bool create_operation(Operation& /*operation*/) override { return remaining_count-- > 0; }
  Verdict complete_operation(const Operation& /*operation*/, const Outcome& /*outcome*/) override {
    return {};
  }

  int remaining_count = 400;
};

TEST(LoadDriverTest, PoolQueuesExcessOperationsAndCountsTheirWaitAsLatency) {
  DelayingStore store;
  const std::unique_ptr<OperationSource> source = std::make_unique<FiniteSource>();

  // The operations fall due within about 1 ms, and 4 connections need 100 ms for them.
  const RunResult result = run_load(store, std::span(&source, 1),
                                    {.phases = {{.rate = 400'000, .duration_seconds = 0.01}},
                                     .is_pooled = true,
                                     .connection_count = 4});

  EXPECT_EQ(store.max_pending_count, 4);
  EXPECT_EQ(result.merge_classes().get_success_count(), 400);
  EXPECT_GT(result.merge_classes().get_percentile_ms(100), 90);
}

}  // namespace
}  // namespace hivegraph::bench
