#include "bulk/exporter.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>

#include <mutex>

#include "base/progress.h"
#include "bulk/file.h"
#include "bulk/scanner.h"
#include "bulk/verify/scan_validator.h"

namespace hivegraph::bulk {
namespace {

std::string format_rows(const ScanBatch& batch) {
  std::string rows;
  for (const ScannedPage& page : batch.pages) {
    for (const client::Link& link : page.links) {
      absl::StrAppend(&rows, page.vertex, ",", link.neighbor, ",", link.time_ms, ",",
                      absl::Base64Escape(link.properties), "\n");
    }
  }
  return rows;
}

absl::StatusOr<uint64_t> write_edges(ClientPool& pool, const std::string& edge_type,
                                     Partition partition, OutputFile& file) {
  RETURN_IF_ERROR(file.write("source,target,time,properties\n"));
  ProgressReporter progress("export", "edges");
  std::mutex file_mutex;
  const auto write_batch = [&](const ScanBatch& batch) {
    const std::string rows = format_rows(batch);
    progress.add_count(batch.link_count);
    const std::lock_guard lock(file_mutex);
    return file.write(rows);
  };
  RETURN_IF_ERROR(scan_all_lists(pool,
                                 {.edge_type = edge_type,
                                  .with_properties = true,
                                  .skips_repeated_edges = true,
                                  .partition = partition},
                                 write_batch));
  return progress.get_count();
}

}  // namespace

absl::StatusOr<uint64_t> export_edges(ClientPool& pool, const std::string& edge_type,
                                      Partition partition, OutputFile& file) {
  RETURN_IF_ERROR(check_edge_type_exists(pool.get_control_client(), edge_type));
  ScanValidator validator(pool, {edge_type});
  RETURN_IF_ERROR(validator.validate_start());
  ASSIGN_OR_RETURN(const uint64_t edge_count, write_edges(pool, edge_type, partition, file));
  RETURN_IF_ERROR(validator.validate_end());
  RETURN_IF_ERROR(file.commit());
  return edge_count;
}

}  // namespace hivegraph::bulk
