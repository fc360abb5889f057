#include "graph/shard/digest_scanner.h"

#include <absl/container/btree_map.h>

#include <memory>

#include "base/codec.h"
#include "base/containers.h"
#include "graph/digest.h"
#include "graph/layout/link_rows.h"
#include "graph/read_messages.h"

namespace hivegraph::graph {
namespace {

// Builds one page from the packed rows of a shard, which it receives in key order.
class DigestBuilder {
 public:
  DigestBuilder(DigestRequest request, const ShardState& state)
      : request_(std::move(request)),
        bulk_(state.bulk),
        shard_range_(state.shard.get_descriptor().range) {
    if (request_.cursor.follows_index) {
      last_index_ = Section::from_key(request_.cursor.key).get_sibling(SectionKind::Index);
    }
    // A type without rows counts too, because a recovery can have lost them.
    for (const auto& [type, fence] : bulk_.get_saved().fences) {
      if (fence.phase != FencePhase::Open) page_.closed_types.push_back(type);
    }
  }

  kv::RowVisit visit_row(std::string_view key, std::string_view value) {
    if (row_count_++ == request_.row_limit || parts_.size() == max_digest_list_count ||
        page_.copies.size() >= max_digest_copy_count) {
      stop_key_ = key;
      return kv::RowVisit::Stop;
    }
    if (!section_ ||
        std::memcmp(key.data(), section_->get_start_key().data(), section_key_size_bytes) != 0) {
      start_section(Section::from_key(key));
    }
    if (is_closed_) return kv::RowVisit::Continue;
    const SectionKind kind = section_->get_kind();
    if (is_counted_) ++parts_.back().link_count;
    Link link = load_suffix(&key[section_key_size_bytes]);
    const uint64_t source_hash =
        kind == SectionKind::Reverse ? hash_vertex(link.neighbor) : section_->get_vertex_hash();
    if (!request_.owned_hashes.contains(source_hash)) return kv::RowVisit::Continue;
    if (kind == SectionKind::Index)
      std::memcpy(&link.time_ms, value.data(), index_value_size_bytes);
    add_copies(source_hash, link);
    return kv::RowVisit::Continue;
  }

  // The scan has covered the keys before `end_key`, unless visit_row() has stopped it.
  DigestPage finish_page(storage::RowReader& rows, const std::string& end_key) {
    const std::string& next_key = stop_key_.empty() ? end_key : stop_key_;
    const Section next_section = Section::from_key(next_key);
    if (next_key.front() == key_space_prefix &&
        next_section.get_vertex_hash() <= request_.last_hash) {
      page_.next_cursor = {next_key, last_index_ == next_section.get_sibling(SectionKind::Index)};
    }
    if (!request_.suspect_buckets.empty()) return std::move(page_);
    page_.sums = view_bytes(sums_);
    absl::btree_map<EdgeType, ListTotals> totals_by_type;
    for (const ListPart& part : parts_) {
      // This is the count that EDGE.DEGREE returns. The rows were just read, so it rarely misses.
      if (&part == &parts_.front() || &part == &parts_.back() ||
          SectionRows(rows, Section(part.list)).count_links({}) != part.link_count) {
        page_.unconfirmed_parts.push_back(part);
        continue;
      }
      ListTotals& totals = totals_by_type[part.list.type];
      totals.type = part.list.type;
      ++totals.list_count;
      (part.list.direction == Direction::Out ? totals.forward_link_count
                                             : totals.reverse_link_count) += part.link_count;
    }
    for (const auto& [type, totals] : totals_by_type) page_.totals.push_back(totals);
    return std::move(page_);
  }

 private:
  void start_section(const Section& section) {
    section_ = section;
    is_closed_ = bulk_.has_closed_types() && bulk_.is_closed(section.get_type());
    if (is_closed_) {
      if (!contains(page_.closed_types, section.get_type()))
        page_.closed_types.push_back(section.get_type());
      return;
    }
    const SectionKind kind = section.get_kind();
    if (kind == SectionKind::Index) last_index_ = section;
    // See ForwardList.
    is_unindexed_ = kind == SectionKind::Forward &&
                    last_index_ != section.get_sibling(SectionKind::Index) &&
                    is_list_undivided(shard_range_, section);
    is_counted_ = kind != SectionKind::Index && request_.suspect_buckets.empty() &&
                  request_.owned_hashes.contains(section.get_vertex_hash());
    if (!is_counted_) return;
    parts_.push_back(
        {{section.get_type(), kind == SectionKind::Forward ? Direction::Out : Direction::In,
          invert_vertex_hash(section.get_vertex_hash())}});
  }

  void add_copies(uint64_t source_hash, Link link) {
    const SectionKind kind = section_->get_kind();
    const uint64_t target_hash =
        kind == SectionKind::Reverse ? section_->get_vertex_hash() : hash_vertex(link.neighbor);
    const uint64_t hash = hash_edge(section_->get_type(), source_hash, target_hash, link.time_ms);
    const size_t bucket = hash % digest_bucket_count;
    if (request_.suspect_buckets.empty()) {
      sums_[bucket] +=
          weigh_copy(hash, kind) + (is_unindexed_ ? weigh_copy(hash, SectionKind::Index) : 0);
    } else if ((static_cast<uint8_t>(request_.suspect_buckets[bucket / 8]) &
                (1U << (bucket % 8))) != 0) {
      EdgeCopy copy{invert_vertex_hash(source_hash), invert_vertex_hash(target_hash), link.time_ms,
                    section_->get_type(), kind};
      page_.copies.push_back(copy);
      copy.kind = SectionKind::Index;
      if (is_unindexed_) page_.copies.push_back(copy);
    }
  }

  const DigestRequest request_;
  const BulkState& bulk_;
  const KeyRange shard_range_;
  uint32_t row_count_ = 0;
  std::string stop_key_;  // Of the first row that does not fit.
  std::optional<Section> last_index_;
  // These four describe the last row.
  std::optional<Section> section_;
  bool is_closed_ = false;
  bool is_unindexed_ = false;
  bool is_counted_ = false;  // In the last of `parts_`.
  std::array<uint64_t, digest_bucket_count> sums_{};
  std::vector<ListPart> parts_;
  DigestPage page_;
};

std::string get_end_key(uint64_t last_hash) {
  if (last_hash == UINT64_MAX) return {key_space_prefix + 1};
  return std::string(Section(last_hash + 1, EdgeType{}, SectionKind::Index).get_start_key());
}

}  // namespace

void start_digest_scan(ShardState& state, const kv::Request& received) {
  const kv::Responder responder = received.responder;
  absl::StatusOr<DigestRequest> request =
      decode<DigestRequest>(received.payload.substr(sizeof(ReadKind)));
  if (!request.ok()) return state.shard.send_error(responder, request.status());
  KeyRange range{request->cursor.key, get_end_key(request->last_hash)};
  const auto builder = std::make_shared<DigestBuilder>(*std::move(request), state);
  state.shard.scan_keys(
      {.range = std::move(range),
       .visit_row = [builder](std::string_view key,
                              std::string_view value) { return builder->visit_row(key, value); },
       .visited_family = storage::RowFamily::Packed,
       .responder = responder,
       .deadline = received.deadline},
      [&state, responder, builder](const kv::ScanResult& result) {
        state.shard.send_reply(
            responder, encode(builder->finish_page(state.shard.get_rows(), result.next_key)));
      });
}

}  // namespace hivegraph::graph
