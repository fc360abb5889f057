#include "bulk/verify/digest_reader.h"

#include <algorithm>
#include <chrono>

#include "bulk/scanner.h"

namespace hivegraph::bulk {
namespace {

constexpr uint32_t first_row_limit = 16'384;
constexpr uint32_t row_limit_factor = 4;
// A node fails a read after 5 s, and the latency of a page can be proportional to its limit.
constexpr std::chrono::milliseconds max_latency_for_growth{500};

template <typename T>
std::vector<T> decode_packed(const client::Reply& reply) {
  std::vector<T> elements;
  ByteReader reader(reply.get_string());
  const auto read_field = [&]<typename Field>(Field& field) { field = reader.read_value<Field>(); };
  while (!reader.empty()) {
    std::apply([&](auto&... fields) { (read_field(fields), ...); },
               graph::tie_digest_fields(elements.emplace_back()));
  }
  if (!reader.ok()) throw client::Error(client::ErrorCode::Protocol, "EDGE.DIGEST is truncated");
  return elements;
}

graph::DigestPage decode_digest(const client::Reply& reply) {
  return {.sums = reply.get_element(1).get_string(),
          .totals = decode_packed<graph::ListTotals>(reply.get_element(2)),
          .unconfirmed_parts = decode_packed<graph::ListPart>(reply.get_element(3)),
          .copies = decode_packed<graph::EdgeCopy>(reply.get_element(4)),
          .closed_types = decode_packed<graph::EdgeType>(reply.get_element(5))};
}

// Reads one interval of the vertices' hashes.
class DigestScan {
 public:
  DigestScan(client::Client& client, Partition partition, Partition owner,
             const std::string& suspect_buckets)
      : client_(client),
        command_{"EDGE.DIGEST",
                 "0",
                 "LIMIT",
                 "",
                 "PARTITION",
                 std::to_string(partition.index),
                 std::to_string(partition.count),
                 "OWNER",
                 std::to_string(owner.index),
                 std::to_string(owner.count)} {
    if (!suspect_buckets.empty()) command_.insert(command_.end(), {"COPIES", suspect_buckets});
    set_row_limit(first_row_limit);
  }

  bool is_done() const { return is_done_; }

  graph::DigestPage read_page() {
    const auto start_time = std::chrono::steady_clock::now();
    // A retry asks for a short page, in case its size caused the failure.
    const std::vector<client::Reply> replies =
        client_.execute_with_retries({&command_, 1}, client::Retry::Always,
                                     [this] { set_row_limit(row_limit_ / row_limit_factor); });
    if (std::chrono::steady_clock::now() - start_time < max_latency_for_growth) {
      set_row_limit(row_limit_ * row_limit_factor);
    }
    command_[cursor_index] = replies.front().get_element(0).get_string();
    is_done_ = command_[cursor_index] == "0";
    graph::DigestPage page = decode_digest(replies.front());
    join_parts(page.unconfirmed_parts);
    return page;
  }

 private:
  static constexpr size_t cursor_index = 1;
  static constexpr size_t limit_index = 3;

  void set_row_limit(uint32_t row_limit) {
    row_limit_ = std::clamp<uint32_t>(row_limit, 1, graph::max_digest_row_count);
    command_[limit_index] = std::to_string(row_limit_);
  }

  // Withholds the last list, because the next page can continue it.
  void join_parts(std::vector<graph::ListPart>& parts) {
    if (last_part_ && !parts.empty() && parts.front().list == last_part_->list) {
      parts.front().link_count += last_part_->link_count;
    } else if (last_part_) {
      parts.insert(parts.begin(), *last_part_);
    }
    if (is_done_ || parts.empty()) return;
    last_part_ = parts.back();
    parts.pop_back();
  }

  client::Client& client_;
  client::Command command_;
  uint32_t row_limit_ = 0;
  bool is_done_ = false;
  std::optional<graph::ListPart> last_part_;
};

}  // namespace

absl::Status read_digests(ClientPool& pool, Partition owner, const std::string& suspect_buckets,
                          const DigestVisitor& visit) {
  return visit_partitions(pool, [&](client::Client& client, size_t worker_index, Partition part) {
    for (DigestScan scan(client, part, owner, suspect_buckets); !scan.is_done();) {
      if (pool.is_cancelled()) return absl::CancelledError();
      RETURN_IF_ERROR(visit(client, worker_index, scan.read_page()));
    }
    return absl::OkStatus();
  });
}

}  // namespace hivegraph::bulk
