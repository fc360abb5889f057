#pragma once

#include <cstdint>

#include "base/types.h"

namespace hivegraph::graph {

struct GraphOptions {
  // These three determine the replicated state, so they must be equal on every node.

  // A block splits when it exceeds this many links. At least 4.
  uint32_t max_block_link_count = 256;
  // A forward list gets an edge index when it exceeds this many links, or when it is cut.
  uint32_t max_unindexed_link_count = 1024;
  // A write takes effect within this time or never.
  Duration max_write_lifetime = 5s;

  // A sub-partition is cut when it exceeds this many links.
  uint32_t split_link_count = 256 * 1024;
  // Adjacent sub-partitions merge when together they hold fewer links than this.
  uint32_t merge_link_count = 64 * 1024;

  // After a commit has been unanswered for this long, no intent is logged for its shard.
  Duration stalled_commit_timeout = 250ms;

  // A list is hot on a reactor that reads it at this rate, and its reads are then coalesced.
  uint32_t hot_reads_per_second = 1000;
  // One in this many reads is sampled to measure the rates.
  uint32_t read_sampling_period = 16;
  // A leader asks for one relay for each multiple of this rate of fetches of one list.
  uint32_t fetches_per_second_per_relay = 20'000;
  // A fetch that a relay has not answered in this time goes to the leader.
  Duration relay_timeout = 20ms;
  // The degree of a split list is reused for this long.
  Duration degree_reuse_duration = 1s;
};

}  // namespace hivegraph::graph
