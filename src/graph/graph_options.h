#pragma once

#include <cstdint>

#include "base/types.h"
#include "kv/routing/split_multiple.h"

namespace hivegraph::graph {

struct GraphOptions {
  // A forward list gets an edge index at this many links. In [4, 32768]. It is also the size of the
  // stored blocks of legacy::create_block_format(), so it must be equal on every node.
  uint32_t min_indexed_link_count = 256;

  // A write request expires after this time, or at its deadline if that is earlier. Replicas keep
  // its outcome and its fences until then.
  Duration max_write_lifetime = 5s;
  // Replaces `max_write_lifetime` for a bulk write, until an attempt expires, to save that memory.
  // An attempt without a reply can be repeated only until then, so it must outlast a failover.
  Duration bulk_write_lifetime = 3s;
  // A node whose replicas hold this many bytes of outcomes and fences refuses new writes. It delays
  // bulk writes from three quarters of it, and while unexpired intents take a quarter of it.
  size_t write_state_bytes = 256 * mebibyte;
  // The queueing delay that bulk writes may cause while there are interactive requests.
  Duration bulk_queue_delay = 12ms;

  // A sub-partition is cut when it exceeds this many links, times kv::compute_split_multiple().
  uint32_t split_link_count = 256 * 1024;
  size_t max_split_multiple = kv::default_max_split_multiple;
  // Adjacent sub-partitions can merge when each holds under half this many links.
  uint32_t merge_link_count = 64 * 1024;
  // While pages continue past a sub-partition, its leader checks at this interval whether the
  // following one is empty.
  Duration gap_probe_interval = 100ms;

  // After a commit has been unanswered for this long, no intent is logged for its shard.
  Duration stalled_commit_timeout = 250ms;

  // The change stream ships about this many bytes at once, and stores rows of about this size.
  size_t change_shipment_bytes = 512 * kibibyte;
  size_t change_segment_bytes = 32 * kibibyte;

  // A list is hot on a reactor that reads it at this rate, and its reads are then coalesced.
  // In a cluster of over 18 reactors the rate is up to 27 times lower.
  uint32_t hot_reads_per_second = 2000;
  // One in this many reads is sampled to measure the rates.
  uint32_t read_sampling_period = 16;
  // A leader asks for one relay for each multiple of this rate of fetches of one list.
  uint32_t fetches_per_second_per_relay = 50'000;
  // A fetch that a relay has not answered in this time goes to the leader.
  Duration relay_timeout = 20ms;
  // The degree of a split list is reused for this long.
  Duration degree_reuse_duration = 1s;
};

}  // namespace hivegraph::graph
