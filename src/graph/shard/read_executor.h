#pragma once

#include <optional>
#include <vector>

#include "graph/read_messages.h"
#include "graph/shard/forward_list.h"
#include "graph/shard/gap_tracker.h"
#include "graph/shard/sealer.h"
#include "graph/shard/shard_state.h"

namespace hivegraph::graph {

enum class ReadResult : uint8_t { Replied, NeedsLoad, NeedsOutcome, NeedsSeal };

// Makes one attempt to answer a ReadRequest, without suspending.
//
// A forward read waits for each undecided intent that was logged by its read index and could change
// its answer. A later intent cannot have committed before the read began, so the read returns the
// state before it; waiting for those too would starve the readers of a list under constant writes.
class ReadExecutor {
 public:
  // `relay_count` and `local_node` are copied to the reply.
  ReadExecutor(ShardState& state, Sealer& sealer, GapTracker& gap_tracker,
               const kv::Request& request, uint8_t relay_count, NodeId local_node);

  ReadResult execute_read();

 private:
  struct IndexEntry {
    std::optional<uint64_t> time_ms;  // Nullopt if the edge is absent.
    bool may_have_properties = false;
  };

  struct StoredPage {
    std::string_view suffixes;  // Of the links, newest first. Valid until the next find_page().
    std::optional<Link> next;

    // Stores them oldest first, and returns the address that follows them.
    char* store_links(char* output) const;
  };

  struct CopiedPage {
    std::vector<Link> links;  // In the order of the request.
    std::optional<Link> next;
  };

  // Returns false while rows load.
  bool find_page(const SectionRows& list, StoredPage& page) const;
  ReadResult read_page(const SectionRows& list);
  void load_next_page(const SectionRows& list, Link start) const;
  // Slower than find_page(), but supports intents and both orders. Fills `page` if it returns
  // Replied.
  ReadResult copy_page(const SectionRows& list, CopiedPage& page) const;
  ReadResult send_copied_page(const SectionRows& list);
  ReadResult merge_pages();
  ReadResult count_links(const SectionRows& list);
  ReadResult describe_part(const SectionRows& list);
  ReadResult read_edge();
  ReadResult read_property_page();
  ReadResult read_edges();
  // Leaves `value` unset if the edge is absent.
  ReadResult find_edge(const EdgeId& edge, std::optional<EdgeValue>& value);
  ReadResult read_index();
  ReadResult seal_part(const SectionRows& list);
  ReadResult revoke_seal();
  // `links` are in the order of the request.
  ReadResult send_links(std::optional<Link> next, std::vector<Link> links);
  ReadResult send_empty_reply();

  // Fills `entry` if it returns Replied.
  ReadResult find_index_entry(const EdgeId& edge, IndexEntry& entry);
  // Returns false if the properties of `page` are too large for one reply, or not cached.
  bool find_properties(const StoredPage& page, ByteBuffer& properties) const;

  ForwardList open_list(const ListId& list) const { return {rows_, range_, state_.intents, list}; }
  bool has_undecided_intents() const;
  const UndecidedLinks& find_undecided_links() const;
  bool must_wait_for(const Intent& intent) const { return intent.log_index <= read_index_; }
  // Returns the first position of `section` after this shard in `order`.
  std::optional<Link> find_adjacent_part(const Section& section, ScanOrder order) const;
  // Returns `next` unless the requested range ends before it.
  std::optional<Link> clip_to_request(std::optional<Link> next) const;
  // Returns where the request enters the following sub-partition, if its range reaches into it.
  std::optional<Link> find_next_part(const SectionRows& list) const;
  // Like find_next_part(), but skips the gap, and starts to extend it.
  std::optional<Link> find_part_after_gap(const SectionRows& list) const;
  // Returns the body of the reply.
  char* allocate_reply(std::optional<Link> next, size_t body_size_bytes);

  ShardState& state_;
  Sealer& sealer_;
  GapTracker& gap_tracker_;
  storage::RowReader& rows_;
  const KeyRange& range_;
  ReadRequest request_;
  std::string_view request_suffix_;  // The bytes that follow `request_`.
  const kv::Responder& responder_;
  raft::Index read_index_;
  storage::CountCursor* count_cursor_;
  uint8_t relay_count_;
  NodeId local_node_;
  std::optional<ForwardList> loaded_list_;  // Of the last edge that was looked up.
};

}  // namespace hivegraph::graph
