#include "bulk/change_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/types.h"

namespace hivegraph::bulk {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t page_limit = 5000;
// A page with fewer records and fewer bytes has reached the end of the stream.
constexpr size_t min_backlog_record_count = page_limit / 2;
constexpr size_t min_backlog_size_bytes = 512 * kibibyte;
constexpr std::chrono::seconds resolution_timeout{60};

ChangeOperation parse_operation(const std::string& name) {
  const auto& names = graph::change_operation_names;
  const auto* const entry = std::ranges::find(names, name);
  if (entry != names.end()) return static_cast<ChangeOperation>(entry - names.begin());
  throw client::Error(client::ErrorCode::Protocol,
                      fmt::format("a change has the unknown operation '{}'", name));
}

Change decode_change(const client::Reply& record) {
  Change change{.operation = parse_operation(record.get_element(0).get_string()),
                .commit_time_ms = record.get_element(7).get_unsigned(),
                .edge = {.time_ms = record.get_element(4).get_unsigned()},
                .name = record.get_element(1).get_string(),
                .value = record.get_element(5).get_string(),
                .version = record.get_element(6).get_unsigned(),
                .origin = record.get_element(8).get_string(),
                .previous_properties = record.get_element(9).get_string()};
  if (graph::is_edge_operation(change.operation)) {
    change.edge.source = record.get_element(2).get_unsigned();
    change.edge.target = record.get_element(3).get_unsigned();
  } else if (change.operation == ChangeOperation::Purge) {
    change.edge.source = record.get_element(2).get_unsigned();
  } else if (change.operation != ChangeOperation::CreateType) {
    change.name = record.get_element(2).get_string();
  }
  return change;
}

}  // namespace

uint64_t read_stream_field(client::Client& client, std::string_view name) {
  const client::Reply info = client.execute({"CHANGES.INFO"}, client::Retry::Always);
  size_t index = 0;
  while (info.get_element(index).get_string() != name) index += 2;
  return info.get_element(index + 1).get_unsigned();
}

uint64_t read_latest_commit_time_ms(client::Client& client) {
  return std::max<uint64_t>(read_stream_field(client, "latest_time"), 1);
}

absl::StatusOr<std::vector<Change>> ChangeReader::read_page(client::Client& client) {
  if (wait_duration_ > resolution_timeout && end_time_ms_ != UINT64_MAX) {
    return absl::DeadlineExceededError(
        fmt::format("the changes are complete only up to commit time {}, not {}, because a shard "
                    "is unavailable or the clocks are behind",
                    resolved_time_ms_, end_time_ms_));
  }
  const Clock::time_point start_time = Clock::now();
  try {
    page_ = client.execute(
        {"CHANGES.READ", cursor_, "LIMIT", fmt::to_string(page_limit), "BLOCK", "100"},
        client::Retry::Always);
  } catch (const client::Error& error) {
    if (error.get_code() != client::ErrorCode::Expired) throw;
    return absl::NotFoundError(error.what());
  }
  std::vector<Change> changes;
  size_t size_bytes = 0;
  for (const client::Reply& record : page_.get_element(1).get_array()) {
    const Change& change = changes.emplace_back(decode_change(record));
    size_bytes += change.name.size() + change.value.size() + change.previous_properties.size();
  }
  cursor_ = page_.get_element(0).get_string();
  resolved_time_ms_ = page_.get_element(2).get_unsigned();
  wait_duration_ += Clock::now() - start_time;
  if (changes.size() >= min_backlog_record_count || size_bytes >= min_backlog_size_bytes) {
    wait_duration_ = {};
  }
  return changes;
}

}  // namespace hivegraph::bulk
