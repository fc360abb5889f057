#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "graph/layout/link_rows.h"
#include "graph/shard/intent_table.h"

namespace hivegraph::graph {

inline bool is_undecided(const Intent& intent) {
  return intent.phase != IntentPhase::Committed && !intent.is_repair;
}

// A page of a forward list as it was before the list's undecided intents.
struct RevertedPage {
  std::vector<Link> links;  // In the order of the request.
  bool has_more = false;    // A link follows them, or an awaited intent does.
  bool is_blocked = false;  // An awaited intent can change the page, so `links` is meaningless.
};

// The links of one forward list that have undecided intents, in order. A bulk load can leave
// 100,000 of them, so a read visits only those near its page.
class UndecidedLinks {
 public:
  struct Summary {
    raft::Index min_log_index = UINT64_MAX;
    size_t add_count = 0;
    size_t removal_count = 0;

    void add_summary(const Summary& other);
  };

  struct Entry {
    Link link;
    raft::Index log_index = 0;
    bool is_add = false;

    Summary get_summary() const { return {log_index, is_add ? 1U : 0U, is_add ? 0U : 1U}; }
  };

  UndecidedLinks() = default;
  explicit UndecidedLinks(std::vector<Entry> entries);

  bool has_links(const LinkRange& range) const { return !select_entries(range).empty(); }
  Summary summarize_range(const LinkRange& range) const {
    return summarize_entries(select_entries(range));
  }

  // Awaits the intents up to `read_index`. Returns nullopt while rows load.
  std::optional<RevertedPage> revert_page(const SectionRows& list, const LinkRange& range,
                                          size_t limit, ScanOrder order,
                                          raft::Index read_index) const;

 private:
  std::span<const Entry> select_entries(const LinkRange& range) const;
  Summary summarize_entries(std::span<const Entry> entries) const;
  // Returns the last of the consecutive stored links after `start`, which must be stored, that are
  // all undecided adds in `range`. Returns `start` if there is none. It may stop early.
  Link skip_added_links(const SectionRows& list, Link start, const LinkRange& range,
                        ScanOrder order) const;

  std::vector<Entry> entries_;  // Ascending.
  std::vector<Summary> group_summaries_;
};

// Shares the UndecidedLinks of the lists with many intents among their readers.
class UndecidedLinkCache {
 public:
  // The result is valid until the next call.
  const UndecidedLinks& find_links(const IntentTable& intents, const ListId& list);

  // Call it whenever an intent of the shard can have changed.
  void clear() {
    if (!lists_.empty()) lists_.clear();
  }

 private:
  absl::flat_hash_map<ListId, UndecidedLinks> lists_;
  UndecidedLinks uncached_links_;
};

}  // namespace hivegraph::graph
