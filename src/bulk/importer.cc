#include "bulk/importer.h"

#include <algorithm>
#include <thread>

#include "base/progress.h"
#include "bulk/edge_loader.h"

namespace hivegraph::bulk {
namespace {

constexpr uint64_t max_printed_error_count = 100;

// Counts and reports the rows of an import, and passes the valid ones on.
class RowCounter final : public EdgeListHandler {
 public:
  using Consumer = absl::FunctionRef<absl::Status(const EdgeRecord&)>;

  RowCounter(Partition partition, bool stores_edges, Consumer consume, ImportSummary& summary)
      : partition_(partition), stores_edges_(stores_edges), consume_(consume), summary_(summary) {}

  bool stores_edges() const override { return stores_edges_; }

  void handle_layout(const std::string& description) override { print_message(description); }

  absl::Status handle_edge(const EdgeRecord& record) override {
    if (is_source_in_partition(record.edge.source, partition_)) {
      ++summary_.row_count;
      if (record.edge.time_ms != unspecified_time) {
        summary_.min_time_ms = std::min(summary_.min_time_ms, record.edge.time_ms);
        summary_.max_time_ms = std::max(summary_.max_time_ms, record.edge.time_ms);
      }
    }
    return consume_(record);
  }

  void handle_invalid_row(const std::string& message) override {
    if (++summary_.invalid_row_count <= max_printed_error_count) print_message(message);
  }

 private:
  Partition partition_;
  bool stores_edges_;
  Consumer consume_;
  ImportSummary& summary_;
};

// Reads the files for a consumer that stores no edge before their end.
absl::Status parse_rows(const ImportOptions& options, RecordConsumer consume,
                        ImportSummary& summary) {
  constexpr uint64_t rows_per_report = 4096;
  ProgressReporter progress("read", "rows");
  uint64_t row_count = 0;
  const auto add_record = [&](const EdgeRecord& record) {
    consume(record);
    if (++row_count % rows_per_report == 0) progress.add_count(rows_per_report);
    return absl::OkStatus();
  };
  RowCounter counter(options.has_separate_inputs ? Partition{} : options.partition,
                     /*stores_edges=*/false, add_record, summary);
  return read_edge_lists(options.paths, options.format, counter);
}

// Sends 20 small bursts a second. Time lost to a stall is not made up.
class RateLimiter {
 public:
  // Zero means no limit.
  explicit RateLimiter(uint64_t max_rows_per_second) : max_rows_per_second_(max_rows_per_second) {}

  // Returns true, after a delay, if the row ends a burst.
  bool count_row() {
    const uint64_t burst_row_count = std::max<uint64_t>(max_rows_per_second_ / 20, 1);
    if (max_rows_per_second_ == 0 || ++row_count_ % burst_row_count != 0) return false;
    const std::chrono::microseconds interval(burst_row_count * 1'000'000 / max_rows_per_second_);
    burst_time_ = std::max(burst_time_ + interval, std::chrono::steady_clock::now());
    std::this_thread::sleep_until(burst_time_);
    return true;
  }

 private:
  uint64_t max_rows_per_second_;
  uint64_t row_count_ = 0;
  std::chrono::steady_clock::time_point burst_time_ = std::chrono::steady_clock::now();
};

}  // namespace

absl::StatusOr<ImportSummary> import_edges(const ImportOptions& options, ClientPool* pool) {
  ImportSummary summary;
  if (pool == nullptr) {
    RETURN_IF_ERROR(parse_rows(options, [](const EdgeRecord&) {}, summary));
    return summary;
  }
  ProgressReporter progress("import", "rows");
  EdgeLoader loader(*pool, options.format.edge_type, progress,
                    {.allows_future_times = options.format.time.allow_future_times,
                     .loader_count = options.partition.count});
  RateLimiter limiter(options.max_rows_per_second);
  const auto add_edge = [&](const EdgeRecord& record) {
    if (!is_source_in_partition(record.edge.source, options.partition)) return absl::OkStatus();
    RETURN_IF_ERROR(loader.add_edge(record));
    return limiter.count_row() ? loader.flush() : absl::OkStatus();
  };
  RowCounter counter(options.partition, /*stores_edges=*/true, add_edge, summary);
  RETURN_IF_ERROR(read_edge_lists(options.paths, options.format, counter));
  ASSIGN_OR_RETURN(summary.created_count, loader.finish());
  return summary;
}

absl::StatusOr<ImportSummary> import_edges_in_bulk(const ImportOptions& options,
                                                   const BulkResources& resources,
                                                   ClientPool& pool) {
  const BulkOptions bulk_options{
      .run_name = options.has_separate_inputs ? "import --separate-inputs" : "import",
      .partition = options.partition,
      .input = options.has_separate_inputs ? BulkInput::Overlapping : BulkInput::Shared,
      .resources = resources};
  ImportSummary summary;
  const auto read_records = [&](size_t /*type_index*/, RecordConsumer consume) {
    return parse_rows(options, consume, summary);
  };
  ASSIGN_OR_RETURN(const BulkSummary bulk_summary,
                   load_in_bulk(pool, {options.format.edge_type}, bulk_options, read_records));
  summary.created_count = bulk_summary.edge_count;
  summary.awaits_other_partitions = !bulk_summary.is_complete;
  return summary;
}

}  // namespace hivegraph::bulk
