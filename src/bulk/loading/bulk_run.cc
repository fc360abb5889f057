#include "bulk/loading/bulk_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <thread>

namespace hivegraph::bulk {
namespace {

using client::Retry;

// In the order of RunState.
constexpr auto state_names = std::to_array<std::string_view>(
    {"none", "checking", "loading", "finishing", "opening", "complete", "aborting", "aborted"});

RunStatus decode_status(const client::Reply& reply) {
  const std::string& state_name = reply.get_element(0).get_string();
  const size_t state_index = std::ranges::find(state_names, state_name) - state_names.begin();
  if (state_index == state_names.size()) {
    throw client::Error(client::ErrorCode::Protocol,
                        fmt::format("unknown state '{}' of a bulk load", state_name));
  }
  return {.state = static_cast<RunState>(state_index),
          .run_name = reply.get_element(1).get_string(),
          .token = reply.get_element(2).get_unsigned(),
          .is_planned = reply.get_element(5).get_integer() != 0,
          .edge_count = reply.get_element(6).get_unsigned(),
          .message = reply.get_element(8).get_string()};
}

}  // namespace

RunStatus execute_run_command(client::Client& client, std::string_view verb,
                              client::Command arguments) {
  arguments.insert(arguments.begin(), fmt::format("BULK.{}", verb));
  return decode_status(client.execute(arguments, Retry::Always));
}

RunStatus wait_for_status(client::Client& client, const std::string& edge_type, RunStatus status,
                          const std::function<bool(const RunStatus&)>& is_done) {
  constexpr std::chrono::milliseconds max_interval{200};
  for (std::chrono::milliseconds interval{5}; !is_done(status);
       interval = std::min(interval * 3 / 2, max_interval)) {
    std::this_thread::sleep_for(interval);
    status = execute_run_command(client, "STATUS", {edge_type});
  }
  return status;
}

BulkRun::BulkRun(client::Client& client, std::string edge_type, std::string run_name,
                 Partition partition, bool is_unique)
    : client_(client),
      edge_type_(std::move(edge_type)),
      run_name_(std::move(run_name)),
      partition_(partition),
      is_unique_(is_unique) {
  const RunStatus previous_status =
      wait_for_status(client_, edge_type_, execute_run_command(client_, "STATUS", {edge_type_}),
                      [](const RunStatus& status) { return status.state != RunState::Aborting; });
  const client::Reply reply = client_.execute(build_begin_command(partition.index), Retry::Always);
  status_ = decode_status(reply);
  token_ = status_.token;
  is_exclusive_ = partition.count == 1 && token_ != previous_status.token;
  needs_rows_ = status_.state <= RunState::Loading && reply.get_element(9).get_integer() == 0;
  start_time_ms_ = reply.get_element(10).get_unsigned();
}

client::Command BulkRun::build_begin_command(size_t partition_index) const {
  client::Command command = {"BULK.BEGIN", edge_type_, run_name_, std::to_string(partition_index),
                             std::to_string(partition_.count)};
  if (is_unique_) command.emplace_back("UNIQUE");
  return command;
}

absl::Status BulkRun::wait_until_checked() {
  return wait_until([](const RunStatus& status) { return status.state != RunState::Checking; });
}

absl::Status BulkRun::register_input(size_t input_index, uint64_t fingerprint) {
  client::Command command = build_begin_command(input_index);
  command.insert(command.end(), {"INPUT", std::to_string(std::max<uint64_t>(fingerprint, 1))});
  // The input can have taken long, and an abort explains more than a refusal would.
  status_ = execute_run_command(client_, "STATUS", {edge_type_});
  RETURN_IF_ERROR(wait_until_checked());
  try {
    status_ = decode_status(client_.execute(command, Retry::Always));
  } catch (const client::Error& error) {
    if (error.get_code() != client::ErrorCode::InvalidRequest) throw;
    return absl::FailedPreconditionError(error.what());
  }
  return wait_until_checked();
}

absl::Status BulkRun::wait_until_planned(std::chrono::steady_clock::time_point deadline) {
  return wait_until([&](const RunStatus& status) {
    return status.is_planned || std::chrono::steady_clock::now() >= deadline;
  });
}

client::Command BulkRun::build_rows_command(std::string rows) const {
  client::Command command = {"BULK.ROWS", edge_type_, std::to_string(token_)};
  command.push_back(std::move(rows));
  return command;
}

void BulkRun::finish_partition() {
  status_ = needs_rows_ ? execute_run_command(client_, "FINISH",
                                              {edge_type_, std::to_string(token_),
                                               std::to_string(partition_.index)})
                        : execute_run_command(client_, "STATUS", {edge_type_});
}

absl::Status BulkRun::wait_until_complete() {
  return wait_until([](const RunStatus& status) {
    return status.state == RunState::Loading || status.state == RunState::Complete;
  });
}

absl::Status BulkRun::wait_until(const std::function<bool(const RunStatus&)>& is_done) {
  const auto is_aborted = [this](const RunStatus& status) {
    return status.token != token_ || status.state >= RunState::Aborting;
  };
  status_ = wait_for_status(client_, edge_type_, status_, [&](const RunStatus& status) {
    return is_aborted(status) || is_done(status);
  });
  if (!is_aborted(status_)) return absl::OkStatus();
  const bool has_reason = status_.token == token_ && !status_.message.empty();
  return absl::AbortedError(fmt::format("the bulk load of edge type '{}' was aborted{}{}",
                                        edge_type_, has_reason ? ": " : "",
                                        has_reason ? status_.message : ""));
}

}  // namespace hivegraph::bulk
