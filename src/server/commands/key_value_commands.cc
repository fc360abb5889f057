#include <xxhash.h>

#include "server/commands/client_deadline.h"
#include "server/commands/commands.h"
#include "server/commands/destination_admission.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

using enum kv::KeyValueOperation;

// Stands for all keys, and orders scans with writes. It is even, and every key's resource is odd.
constexpr uint64_t key_space_resource = 0;

// A scan reads the storage engine, which costs its shard about as much as 16 other requests.
constexpr size_t scan_window_bytes = 16 * AdmissionController::min_window_bytes;

size_t measure_rows(const kv::KeyValueService::Rows& rows) {
  size_t size_bytes = rows.size() * kv::scan_row_overhead_bytes;
  for (const auto& [key, value] : rows) size_bytes += key.size() + value.size();
  return size_bytes;
}

uint64_t hash_key(std::string_view key) { return XXH3_64bits(key.data(), key.size()) | 1; }

// Reads the options, and starts the write.
void write_value(Request& request, ArgumentReader& arguments, kv::KeyValueWrite write) {
  ClientDeadline client_deadline;
  if (client_deadline.read_options(arguments, write.operation == Put ? "NX" : "")) {
    write.operation = PutIfAbsent;
  }
  if (!arguments.ok() || !require_cluster(request) ||
      !request.acquire_claims(
          {{hash_key(write.key), ClaimMode::Exclusive}, {key_space_resource, ClaimMode::Write}})) {
    return;
  }
  if (!admit_key_access(request, write.key)) return;
  const bool is_put = write.operation == Put || write.operation == PutIfAbsent;
  const auto write_outcome = [is_put](ReplyWriter& writer, bool is_applied) {
    if (!is_put) return writer.write_integer(is_applied);
    is_applied ? writer.write_simple_string("OK") : writer.write_null();
  };
  if (const auto deadline = client_deadline.limit_request(request)) {
    request.get_services().key_values.write_value(write, *deadline,
                                                  request.make_completion(write_outcome));
  }
}

}  // namespace

void get_value(Request& request, ArgumentReader& arguments) {
  const std::string_view key = arguments.read_string("key");
  if (!require_cluster(request)) return;
  const size_t credit_bytes = request.acquire_credit(0, kv::max_user_value_size_bytes);
  if (credit_bytes == 0 || !request.acquire_claims({{hash_key(key)}})) return;
  if (!admit_key_access(request, key)) return;
  const auto measure_credit = [](std::optional<std::string_view> value) {
    return value.value_or("").size();
  };
  const auto write_result = [](ReplyWriter& writer, std::optional<std::string_view> value) {
    value ? writer.write_bulk_string(*value) : writer.write_null();
  };
  request.get_services().key_values.get_value(key, request.get_deadline(),
                                              request.make_completion(write_result, measure_credit),
                                              credit_bytes);
}

void put_value(Request& request, ArgumentReader& arguments) {
  write_value(request, arguments,
              {Put, arguments.read_string("key"), arguments.read_string("value")});
}

void delete_value(Request& request, ArgumentReader& arguments) {
  write_value(request, arguments, {Delete, arguments.read_string("key")});
}

void swap_value(Request& request, ArgumentReader& arguments) {
  kv::KeyValueWrite write{CompareAndSwap, arguments.read_string("key")};
  write.expected_value = arguments.read_string("expected");
  write.value = arguments.read_string("value");
  write_value(request, arguments, write);
}

void scan_values(Request& request, ArgumentReader& arguments) {
  const std::string_view start = arguments.read_string("start");
  const std::string_view end = arguments.read_string("end");
  const size_t limit = arguments.read_integer("limit", 1, kv::max_scan_row_count);
  if (!arguments.ok() || !require_cluster(request)) return;
  request.reserve_window(scan_window_bytes);
  const size_t max_bytes =
      std::min(kv::max_scan_size_bytes,
               limit * (kv::max_user_key_size_bytes + kv::max_user_value_size_bytes));
  const size_t overhead_bytes = limit * kv::scan_row_overhead_bytes;
  const size_t credit_bytes = request.acquire_credit(overhead_bytes, max_bytes + overhead_bytes);
  if (credit_bytes == 0 || !request.acquire_claims({{key_space_resource}})) return;
  const auto write_rows = [](ReplyWriter& writer, const kv::KeyValueService::Rows& rows) {
    writer.reserve_bytes(measure_rows(rows));
    writer.write_array_header(2 * rows.size());
    for (const auto& [key, value] : rows) {
      writer.write_bulk_string(key);
      writer.write_bulk_string(value);
    }
  };
  request.get_services().key_values.scan_range(start, end, limit, request.get_deadline(),
                                               request.make_completion(write_rows, measure_rows),
                                               credit_bytes);
}

}  // namespace hivegraph::server
