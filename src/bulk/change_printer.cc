#include "bulk/change_printer.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "bulk/change_reader.h"
#include "bulk/file.h"

namespace hivegraph::bulk {
namespace {

using Clock = std::chrono::steady_clock;
using Json = nlohmann::json;

constexpr std::chrono::milliseconds min_save_interval{200};
// How long a run that does not follow waits for a resolved time that does not advance.
constexpr std::chrono::seconds resolution_timeout{15};

// A cursor that continued with other filters would already have skipped records that they select.
Json describe_selection(const ChangePrinterOptions& options) {
  return {{"--type", options.edge_type},
          {"--all", options.includes_all},
          {"--partition", fmt::format("{}/{}", options.partition_index, options.partition_count)}};
}

absl::Status save_cursor(const ChangePrinterOptions& options, const std::string& cursor) {
  ASSIGN_OR_RETURN(const auto file, OutputFile::create(options.cursor_path));
  const Json content = {{"cursor", cursor}, {"selection", describe_selection(options)}};
  RETURN_IF_ERROR(file->write(content.dump(2) + "\n"));
  return file->commit();
}

absl::StatusOr<std::string> load_cursor(const ChangePrinterOptions& options) {
  std::ifstream input(options.cursor_path);
  if (!input) return absl::ErrnoToStatus(errno, "cannot read " + options.cursor_path);
  const Json content = Json::parse(input, nullptr, /*allow_exceptions=*/false);
  if (!content.contains("cursor") || !content.contains("selection") ||
      !content["cursor"].is_string()) {
    return absl::InvalidArgumentError(fmt::format(
        "--cursor-file {} was not written by `hivegraph changes`", options.cursor_path));
  }
  if (content["selection"] != describe_selection(options)) {
    return absl::InvalidArgumentError(fmt::format(
        "--cursor-file {} needs the options {}", options.cursor_path, content["selection"].dump()));
  }
  return content["cursor"].get<std::string>();
}

absl::StatusOr<std::string> open_cursor(client::Client& client,
                                        const ChangePrinterOptions& options) {
  // `mktemp` leaves an empty file.
  if (std::filesystem::exists(options.cursor_path) &&
      !std::filesystem::is_empty(options.cursor_path)) {
    return load_cursor(options);
  }
  client::Command command = {"CHANGES.CURSORS", fmt::to_string(options.partition_count), "FROM",
                             options.start};
  if (options.includes_all) command.emplace_back("ALL");
  const client::Reply cursors = client.execute(command, client::Retry::Always);
  if (cursors.get_array().size() < options.partition_count) {
    return absl::InvalidArgumentError(fmt::format("--partition must have at most {} parts, got {}",
                                                  cursors.get_array().size(),
                                                  options.partition_count));
  }
  const std::string& cursor = cursors.get_element(options.partition_index).get_string();
  RETURN_IF_ERROR(save_cursor(options, cursor));
  return cursor;
}

// Bytes that are not UTF-8 go into a field with the suffix _base64.
void append_bytes_field(std::string_view name, const std::string& bytes, std::string& output) {
  const auto is_plain = [](char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  };
  output.append("\"").append(name);
  if (std::ranges::all_of(bytes, is_plain)) {
    output.append("\":\"").append(bytes).append("\"");
    return;
  }
  try {
    const std::string text = Json(bytes).dump();
    output.append("\":").append(text);
  } catch (const Json::type_error&) {
    output.append("_base64\":\"").append(absl::Base64Escape(bytes)).append("\"");
  }
}

std::string format_records(const client::Reply& records) {
  static constexpr auto names = std::to_array<std::string_view>(
      {"operation", "type", "source", "target", "time", "properties", "version", "commit_time",
       "origin", "previous_properties"});
  std::string output;
  output.reserve(records.get_array().size() * 256);
  for (const client::Reply& record : records.get_array()) {
    for (size_t index = 0; index < names.size(); ++index) {
      const client::Reply& field = record.get_element(index);
      output += index == 0 ? '{' : ',';
      if (field.type == client::ReplyType::Integer) {
        const fmt::format_int digits(field.integer);
        output.append("\"").append(names[index]).append("\":").append(digits.data(), digits.size());
      } else {
        append_bytes_field(names[index], field.get_string(), output);
      }
    }
    output += "}\n";
  }
  return output;
}

absl::Status write_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return absl::OkStatus();
  }
  return absl::ErrnoToStatus(errno, "cannot write standard output");
}

// A pipe or a terminal cannot be synced.
absl::Status sync_output() {
  if (fdatasync(STDOUT_FILENO) == 0 || errno == EINVAL || errno == EROFS) return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot sync standard output");
}

// A killed run can have left part of a line in the file that this one appends to.
absl::Status end_incomplete_line() {
  const std::filesystem::path path = "/dev/stdout";
  std::error_code ignored_error;
  if (!std::filesystem::is_regular_file(path, ignored_error)) return absl::OkStatus();
  char last_byte = '\n';
  std::ifstream(path).seekg(-1, std::ios::end).get(last_byte);
  return write_output(last_byte == '\n' ? "" : "\n");
}

}  // namespace

absl::Status print_changes(client::Client& client, const ChangePrinterOptions& options) {
  if (!options.edge_type.empty())
    RETURN_IF_ERROR(check_edge_type_exists(client, options.edge_type));
  ASSIGN_OR_RETURN(const std::string first_cursor, open_cursor(client, options));
  const uint64_t end_time_ms = options.follows ? UINT64_MAX : read_latest_commit_time_ms(client);
  RETURN_IF_ERROR(end_incomplete_line());
  const auto read_page = [&](const std::string& cursor) {
    client::Command command = {"CHANGES.READ", cursor,  "LIMIT",
                               "5000",         "BLOCK", options.follows ? "1000" : "100"};
    if (!options.edge_type.empty()) command.insert(command.end(), {"TYPE", options.edge_type});
    return client.execute(command, client::Retry::Always);
  };
  std::future<client::Reply> next_page = std::async(std::launch::async, read_page, first_cursor);
  Clock::time_point save_time;
  Clock::time_point progress_time = Clock::now();
  for (uint64_t resolved_time_ms = 0; resolved_time_ms < end_time_ms;) {
    const client::Reply page = next_page.get();
    const std::string& cursor = page.get_element(0).get_string();
    const client::Reply& records = page.get_element(1);
    const uint64_t old_time_ms =
        std::exchange(resolved_time_ms, page.get_element(2).get_unsigned());
    const bool has_progress = resolved_time_ms > old_time_ms || !records.get_array().empty();
    const bool is_stalled =
        !options.follows && !has_progress && Clock::now() - progress_time > resolution_timeout;
    const bool is_last = is_stalled || resolved_time_ms >= end_time_ms;
    // The next page arrives while this one is formatted.
    if (!is_last) next_page = std::async(std::launch::async, read_page, cursor);
    RETURN_IF_ERROR(write_output(format_records(records)));
    if (has_progress) progress_time = Clock::now();
    if (is_last || Clock::now() - save_time >= min_save_interval) {
      RETURN_IF_ERROR(sync_output());
      RETURN_IF_ERROR(save_cursor(options, cursor));
      save_time = Clock::now();
    }
    if (!is_stalled) continue;
    return absl::UnavailableError(fmt::format(
        "the changes are complete only up to commit time {}, because a shard is unavailable or "
        "the clocks are behind; run the command again to continue",
        resolved_time_ms));
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::bulk
