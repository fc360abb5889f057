#pragma once

#include <optional>
#include <vector>

#include "graph/layout/link_rows.h"
#include "graph/shard/intent_table.h"

namespace hivegraph::graph {

// Returns which records of the edge with `link` lie in `range`.
inline ForwardRecords get_local_records(const KeyRange& range, const Section& section, Link link) {
  if (section.is_vertex_inside(range)) return {.index_entry = true, .link = true};
  return {.index_entry = section.get_sibling(SectionKind::Index).is_position_inside(link, range),
          .link = section.get_sibling(SectionKind::Forward).is_position_inside(link, range)};
}

// Looks up the edges of one forward list in one shard's applied rows.
//
// A short list has no index rows: its links are searched directly, and double as index entries. It
// gets them from a BuildIndex command, at GraphOptions::min_indexed_link_count links or before a
// shard boundary divides it, and then keeps one for each edge until it is empty. So an undivided
// list is indexed exactly if it has an index row, with one exception. A merge can bring together an
// empty index and links whose writes are still in progress, and their intents show that.
//
// An object is a temporary view: use one at a time on a reactor, and not across its callbacks. A
// call that returns false or nullopt has started a load.
class ForwardList {
 public:
  ForwardList(storage::RowReader& reader, const KeyRange& range, const IntentTable& intents,
              const ListId& list);

  // Must succeed before any other call.
  [[nodiscard]] bool load_list();

  const ListId& get_id() const { return list_; }
  bool is_indexed() const { return is_indexed_; }
  bool is_undivided() const { return is_undivided_; }

  // These three are for a list that is not indexed.
  std::string_view get_link_suffixes() const;
  // Whether it is empty, but a write from the time that it was divided can still put one record.
  // Later writes must then keep an index.
  bool awaits_divided_write() const;
  // Returns the BuildIndex command that follows all commands proposed so far.
  std::string build_index_command() const;

  // Sets `time_ms` to the time in the index entry of `target`, which must be local, or to nullopt.
  [[nodiscard]] bool find_time(VertexId target, std::optional<uint64_t>& time_ms) const;

  // Returns up to `limit` local index entries from `max_target` down.
  std::optional<std::vector<Link>> read_index_entries(VertexId max_target, size_t limit) const;

 private:
  // Returns the links of the intents that are on only one of their records.
  std::vector<Link> list_divided_writes() const;
  bool has_only_divided_writes() const;

  storage::RowReader& reader_;
  const IntentTable& intents_;
  ListId list_;
  Section index_section_;
  bool is_undivided_;
  bool is_indexed_ = true;
};

}  // namespace hivegraph::graph
