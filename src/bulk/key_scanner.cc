#include "bulk/key_scanner.h"

#include <algorithm>

#include "base/types.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t max_row_limit = 10'000;
constexpr size_t row_limit_growth_factor = 4;
constexpr size_t failure_row_limit_divisor = 16;
constexpr size_t target_reply_size_bytes = 2 * mebibyte;
// A shorter scan is cheaper than the search for its end.
constexpr uint64_t max_unbounded_page_count = 16;

// Returns a key above `key` and above every key that exists throughout the call. Each round fixes
// one more byte of the greatest such key, so concurrent writes cannot prolong the search.
std::string find_end_key(client::Client& client, std::string key) {
  for (std::string prefix;; prefix += key[prefix.size()]) {
    std::optional<std::string> next_key = find_first_key(client, key + '\0', "");
    if (!next_key) return key + '\0';
    for (int end_byte = UINT8_MAX + 1;;) {
      if (next_key) key = *next_key;
      if (!key.starts_with(prefix)) return key;  // It was written after `prefix` was fixed.
      const int known_byte = static_cast<uint8_t>(key[prefix.size()]);
      if (known_byte + 1 >= end_byte) break;
      const int middle_byte = (known_byte + end_byte) / 2;
      next_key = find_first_key(client, prefix + static_cast<char>(middle_byte), "");
      if (!next_key) end_byte = middle_byte;
    }
  }
}

}  // namespace

KeyScanner::Rows KeyScanner::read_rows() {
  if (!end_key_.empty() && start_key_ >= end_key_) return {};
  client::Reply reply = send_scan();
  // These rows can be far larger than the previous ones. One row always fits.
  while (reply.type == client::ReplyType::Error && row_limit_ > 1 &&
         client::parse_error_code(reply.text) == client::ErrorCode::InvalidRequest) {
    reduce_row_limit();
    reply = send_scan();
  }
  Rows rows;
  size_t size_bytes = 1;
  for (size_t index = 0; index < reply.get_array().size(); index += 2) {
    const auto& [key, value] = rows.emplace_back(reply.get_element(index).get_string(),
                                                 reply.get_element(index + 1).get_string());
    size_bytes += key.size() + value.size();
  }
  if (rows.empty()) return rows;
  start_key_ = rows.back().first + '\0';
  if (++page_count_ == max_unbounded_page_count)
    end_key_ = find_end_key(client_, rows.back().first);
  row_limit_ = std::clamp(rows.size() * target_reply_size_bytes / size_bytes, size_t{1},
                          std::min(row_limit_growth_factor * row_limit_, max_row_limit));
  return rows;
}

client::Reply KeyScanner::send_scan() {
  client::Command command = {"KV.SCAN", start_key_, "", std::to_string(row_limit_)};
  const auto shorten_scan = [&] {
    reduce_row_limit();
    command.back() = std::to_string(row_limit_);
  };
  return std::move(
      client_.execute_with_retries({&command, 1}, client::Retry::Always, shorten_scan).front());
}

void KeyScanner::reduce_row_limit() {
  row_limit_ = std::max<size_t>(row_limit_ / failure_row_limit_divisor, 1);
}

std::optional<std::string> find_first_key(client::Client& client, const std::string& start,
                                          const std::string& end) {
  const client::Reply reply = client.execute({"KV.SCAN", start, end, "1"}, client::Retry::Always);
  if (reply.get_array().empty()) return std::nullopt;
  return reply.get_element(0).get_string();
}

}  // namespace hivegraph::bulk
