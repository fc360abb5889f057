#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kv/key_value_state_machine.h"
#include "kv/routing/router.h"
#include "kv/write_options.h"

namespace hivegraph::kv {

inline constexpr char user_key_prefix = 'k';
inline constexpr size_t max_user_key_size_bytes = 4 * kibibyte;
inline constexpr size_t max_user_value_size_bytes = mebibyte;
inline constexpr size_t max_scan_row_count = 10'000;
inline constexpr size_t max_scan_size_bytes = 16 * mebibyte;
// What each row takes of the credit of a scan, in addition to its key and value.
inline constexpr size_t scan_row_overhead_bytes = 32;

// The user's key space, linearizable for each key, as seen from one reactor. Register
// create_key_value_state_machine for `user_key_prefix`. Arguments are copied. A callback runs
// inside the call if an argument is invalid. See reply_credit.h for `credit_bytes`.
class KeyValueService {
 public:
  using Rows = std::vector<std::pair<std::string, std::string>>;

  KeyValueService(Reactor& reactor, rpc::Endpoint& endpoint, Router& router)
      : reactor_(reactor), endpoint_(endpoint), router_(router) {}

  // The value is valid during the callback.
  void get_value(std::string_view key, MonotonicTime deadline,
                 Callback<absl::StatusOr<std::optional<std::string_view>>> on_done,
                 size_t credit_bytes = unlimited_credit);

  // Returns whether the write's condition held. It applies at most once, and not after its
  // deadline.
  void write_value(const KeyValueWrite& write, const WriteOptions& write_options,
                   Callback<absl::StatusOr<bool>> on_done);

  // Returns the first `limit` rows of [start, end). An empty `end` means no upper bound.
  void scan_range(std::string_view start, std::string_view end, size_t limit,
                  MonotonicTime deadline, Callback<absl::StatusOr<Rows>> on_done,
                  size_t credit_bytes = unlimited_credit);

  // Asks the shard of `key`. The page's `next_key` is a user key, and empty after the last shard.
  void read_losses(std::string_view key, MonotonicTime deadline,
                   Callback<absl::StatusOr<KeyValueLossPage>> on_done);

 private:
  struct Scan;
  void continue_scan(std::unique_ptr<Scan> scan);

  Reactor& reactor_;
  rpc::Endpoint& endpoint_;
  Router& router_;
};

}  // namespace hivegraph::kv
