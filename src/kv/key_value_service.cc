#include "kv/key_value_service.h"

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

std::string make_stored_key(std::string_view key) {
  return std::string(1, user_key_prefix).append(key);
}

absl::Status validate_size(std::string_view name, std::string_view bytes, size_t max_size_bytes) {
  if (bytes.size() <= max_size_bytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} must be at most {} bytes, got {}", name, max_size_bytes, bytes.size()));
}

absl::Status validate_write(const KeyValueWrite& write) {
  RETURN_IF_ERROR(validate_size("key", write.key, max_user_key_size_bytes));
  RETURN_IF_ERROR(validate_size("value", write.value, max_user_value_size_bytes));
  return validate_size("expected", write.expected_value, max_user_value_size_bytes);
}

absl::Status validate_scan(std::string_view start, std::string_view end, size_t limit) {
  RETURN_IF_ERROR(validate_size("start", start, max_user_key_size_bytes + 1));
  RETURN_IF_ERROR(validate_size("end", end, max_user_key_size_bytes + 1));
  if (limit >= 1 && limit <= max_scan_row_count) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("limit must be in [1, {}], got {}", max_scan_row_count, limit));
}

}  // namespace

struct KeyValueService::Scan {
  KeyRange remaining_range;
  size_t limit;
  MonotonicTime deadline;
  Callback<absl::StatusOr<Rows>> on_done;
  size_t remaining_credit_bytes;
  Rows rows;
  size_t size_bytes = 0;
};

void KeyValueService::get_value(std::string_view key, MonotonicTime deadline,
                                Callback<absl::StatusOr<std::optional<std::string_view>>> on_done,
                                size_t credit_bytes) {
  if (absl::Status status = validate_size("key", key, max_user_key_size_bytes); !status.ok()) {
    return on_done(status);
  }
  router_.send_request(
      make_stored_key(key), encode(KeyValueRead{credit_bytes}), {.deadline = deadline},
      [on_done = std::move(on_done)](const absl::StatusOr<std::string_view>& reply) mutable {
        if (!reply.ok()) return on_done(reply.status());
        on_done(reply->empty() ? std::nullopt
                               : std::optional(reply->substr(value_marker_size_bytes)));
      });
}

void KeyValueService::write_value(const KeyValueWrite& write, const WriteOptions& write_options,
                                  Callback<absl::StatusOr<bool>> on_done) {
  if (absl::Status status = validate_write(write); !status.ok()) return on_done(status);
  const std::string key = make_stored_key(write.key);
  if (write.operation < KeyValueOperation::Delete) {
    if (absl::Status status = router_.check_disk_space(key); !status.ok()) return on_done(status);
  }
  const auto& [deadline, origin, callback_object] = write_options;
  const MonotonicTime now = reactor_.get_time();
  const RequestOptions options{.kind = RequestKind::Write,
                               .deadline = deadline.get_time(now, endpoint_)};
  KeyValueRequest request{.expiry = deadline.get_expiry(now, endpoint_),
                          .nonce = reactor_.generate_random(),
                          .write = write,
                          .origin = origin};
  request.write.key = key;
  router_.send_request(
      key, encode(request), options,
      [on_done = std::move(on_done)](const absl::StatusOr<std::string_view>& reply) mutable {
        on_done(reply.ok() ? decode<bool>(*reply) : reply.status());
      });
}

void KeyValueService::scan_range(std::string_view start, std::string_view end, size_t limit,
                                 MonotonicTime deadline, Callback<absl::StatusOr<Rows>> on_done,
                                 size_t credit_bytes) {
  if (absl::Status status = validate_scan(start, end, limit); !status.ok()) return on_done(status);
  KeyRange range{make_stored_key(start),
                 end.empty() ? get_key_space_range(user_key_prefix).end : make_stored_key(end)};
  continue_scan(std::make_unique<Scan>(
      Scan{std::move(range), limit, deadline, std::move(on_done), credit_bytes}));
}

void KeyValueService::read_losses(std::string_view key, MonotonicTime deadline,
                                  Callback<absl::StatusOr<KeyValueLossPage>> on_done) {
  if (absl::Status status = validate_scan(key, "", 1); !status.ok()) return on_done(status);
  router_.send_request(
      make_stored_key(key), encode(KeyValueRead{.lists_losses = true}), {.deadline = deadline},
      [on_done = std::move(on_done)](const absl::StatusOr<std::string_view>& reply) mutable {
        if (!reply.ok()) return on_done(reply.status());
        auto page = decode_trusted<KeyValueLossPage>(*reply);
        page.next_key = page.next_key.starts_with(user_key_prefix) ? page.next_key.substr(1) : "";
        on_done(std::move(page));
      });
}

void KeyValueService::continue_scan(std::unique_ptr<Scan> scan) {
  const KeyRange range = scan->remaining_range;
  if (range.start >= range.end || scan->rows.size() == scan->limit) {
    return scan->on_done(std::move(scan->rows));
  }
  const std::string payload = encode(
      KeyValueRead{scan->remaining_credit_bytes, scan->limit - scan->rows.size(), range.end});
  const RequestOptions options{.deadline = scan->deadline};
  router_.send_request(
      range.start, payload, options,
      [this, scan = std::move(scan)](const absl::StatusOr<std::string_view>& reply) mutable {
        if (!reply.ok()) return scan->on_done(reply.status());
        auto result = decode_trusted<ScanResult>(*reply);
        for (const auto& [key, value] : result.rows) {
          scan->size_bytes += key.size() + value.size();
          if (scan->size_bytes > max_scan_size_bytes) {
            return scan->on_done(absl::InvalidArgumentError(
                fmt::format("limit={} selects more than {} bytes; use a limit of at most {}",
                            scan->limit, max_scan_size_bytes, scan->rows.size())));
          }
          const size_t row_bytes = key.size() + value.size() + scan_row_overhead_bytes;
          if (row_bytes > scan->remaining_credit_bytes) return scan->on_done(create_credit_error());
          scan->remaining_credit_bytes -= row_bytes;
          scan->rows.emplace_back(key.substr(1), value.substr(value_marker_size_bytes));
        }
        scan->remaining_range.start = std::move(result.next_key);
        continue_scan(std::move(scan));
      });
}

}  // namespace hivegraph::kv
