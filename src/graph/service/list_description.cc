#include "graph/service/list_description.h"

#include <memory>

#include "base/codec.h"
#include "graph/service/list_walker.h"

namespace hivegraph::graph {

void describe_list(Fetcher& fetcher, const kv::RouteTable& routes, const ListId& list,
                   const LinkRange& range, size_t sample_count, MonotonicTime deadline,
                   ResultCallback<ListDescription> on_done) {
  const auto parts = std::make_shared<ListDescription>();
  const auto add_part = [parts](const ReadReply& reply) {
    parts->push_back(decode_trusted<PartDescription>(reply.body));
    return true;
  };
  auto finish_walk = [parts, on_done = std::move(on_done)](const absl::Status& status) mutable {
    on_done(status.ok() ? absl::StatusOr<ListDescription>(std::move(*parts)) : status);
  };
  walk_list(fetcher, routes,
            {ReadRequest::for_list(ReadKind::Describe, list, range, sample_count), deadline,
             max_walk_width, add_part, std::move(finish_walk)});
}

std::vector<LinkRange> divide_list(const ListDescription& description, const LinkRange& range,
                                   size_t range_count) {
  uint64_t total_count = 0;
  for (const PartDescription& part : description) total_count += part.sub_partition.link_count;

  std::vector<LinkRange> ranges{range};
  uint64_t part_offset = 0;   // The links in earlier sub-partitions.
  uint64_t range_offset = 0;  // The links before the last range.
  for (const PartDescription& part : description) {
    for (const auto& [bound, newer_link_count] : part.samples) {
      const uint64_t offset = part_offset + newer_link_count;
      const bool is_range_full = offset * range_count >= total_count * ranges.size();
      if (!is_range_full || offset == range_offset || offset == total_count) continue;
      ranges.back().oldest = get_successor(bound);
      ranges.push_back({bound, range.oldest});
      range_offset = offset;
    }
    part_offset += part.sub_partition.link_count;
  }
  return ranges;
}

}  // namespace hivegraph::graph
