#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "hivegraph/client.h"

namespace hivegraph::bulk {

// Reads all keys and values in key order. The row limit follows the size of the rows, because a
// node refuses a KV.SCAN that selects too many bytes. `client` must outlive it. Not thread-safe.
class KeyScanner {
 public:
  using Rows = std::vector<std::pair<std::string, std::string>>;

  explicit KeyScanner(client::Client& client, std::string start_key = "")
      : client_(client), start_key_(std::move(start_key)) {}

  // Returns no rows only at the end, which it reaches even while clients append keys.
  Rows read_rows();

 private:
  client::Reply send_scan();
  void reduce_row_limit();

  client::Client& client_;
  std::string start_key_;
  std::string end_key_;
  uint64_t page_count_ = 0;
  size_t row_limit_ = 4;
};

// Returns the least key of [start, end). An empty `end` means no bound.
std::optional<std::string> find_first_key(client::Client& client, const std::string& start,
                                          const std::string& end);

}  // namespace hivegraph::bulk
