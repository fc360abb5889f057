#include "bulk/importer.h"

#include <algorithm>
#include <optional>
#include <thread>

#include "base/progress.h"
#include "bulk/edge_loader.h"

namespace hivegraph::bulk {
namespace {

constexpr uint64_t max_printed_error_count = 100;

class Importer final : public EdgeListHandler {
 public:
  Importer(const ImportOptions& options, ClientPool* pool)
      : max_rows_per_second_(options.max_rows_per_second) {
    if (pool == nullptr) return;
    loader_.emplace(*pool, options.format.edge_type, progress_,
                    LoadOptions{.allows_future_times = options.format.time.allow_future_times});
  }

  bool stores_edges() const override { return loader_.has_value(); }

  void handle_layout(const std::string& description) override { print_message(description); }

  absl::Status handle_edge(const EdgeRecord& record) override {
    ++summary_.row_count;
    if (record.edge.time_ms != unspecified_time) {
      summary_.min_time_ms = std::min(summary_.min_time_ms, record.edge.time_ms);
      summary_.max_time_ms = std::max(summary_.max_time_ms, record.edge.time_ms);
    }
    if (!loader_) {
      progress_.add_count(1);
      return absl::OkStatus();
    }
    RETURN_IF_ERROR(loader_->add_edge(record));
    return max_rows_per_second_ == 0 ? absl::OkStatus() : limit_rate();
  }

  void handle_invalid_row(const std::string& message) override {
    if (++summary_.invalid_row_count <= max_printed_error_count) print_message(message);
  }

  absl::StatusOr<ImportSummary> finish() {
    if (loader_) {
      ASSIGN_OR_RETURN(summary_.created_count, loader_->finish());
    }
    return summary_;
  }

 private:
  // Sends 20 small bursts a second. Time lost to a stall is not made up.
  absl::Status limit_rate() {
    const uint64_t burst_row_count = std::max<uint64_t>(max_rows_per_second_ / 20, 1);
    if (summary_.row_count % burst_row_count != 0) return absl::OkStatus();
    const std::chrono::microseconds interval(burst_row_count * 1'000'000 / max_rows_per_second_);
    burst_time_ = std::max(burst_time_ + interval, std::chrono::steady_clock::now());
    std::this_thread::sleep_until(burst_time_);
    return loader_->flush();
  }

  uint64_t max_rows_per_second_;
  std::chrono::steady_clock::time_point burst_time_ = std::chrono::steady_clock::now();
  ImportSummary summary_;
  ProgressReporter progress_{"import", "rows"};
  std::optional<EdgeLoader> loader_;
};

}  // namespace

absl::StatusOr<ImportSummary> import_edges(const ImportOptions& options, ClientPool* pool) {
  Importer importer(options, pool);
  RETURN_IF_ERROR(read_edge_lists(options.paths, options.format, importer));
  return importer.finish();
}

}  // namespace hivegraph::bulk
