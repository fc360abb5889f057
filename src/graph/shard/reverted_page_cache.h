#pragma once

#include <vector>

#include "graph/types.h"
#include "raft/types.h"

namespace hivegraph::graph {

// A page of a forward list as it was before the list's undecided intents.
struct RevertedPage {
  static constexpr raft::Index no_intent = UINT64_MAX;

  std::vector<Link> links;  // In the order of the request.
  bool has_more = false;
  // The least log indexes of the intents that can change the page, and of those after its end.
  raft::Index min_inside_index = no_intent;
  raft::Index min_following_index = no_intent;
};

// Reverting a page takes time in proportion to the intents of its list, and a blocked read repeats
// after every entry. The readers of a list with many intents therefore share the result.
class RevertedPageCache {
 public:
  static constexpr size_t min_intent_count = 8;

  struct PageKey {
    ListId list;
    Link newest;
    Link oldest;
    size_t limit = 0;
    ScanOrder order{};

    bool operator==(const PageKey&) const = default;
  };

  // The result is valid until the next change of the cache.
  const RevertedPage* find_page(const PageKey& key) const {
    for (const auto& [cached_key, page] : pages_) {
      if (cached_key == key) return &page;
    }
    return nullptr;
  }

  void add_page(const PageKey& key, const RevertedPage& page) {
    if (pages_.size() < max_page_count) pages_.emplace_back(key, page);
  }

  // Call it whenever a list or an intent of the shard can have changed.
  void clear() {
    if (!pages_.empty()) pages_.clear();
  }

 private:
  static constexpr size_t max_page_count = 16;

  std::vector<std::pair<PageKey, RevertedPage>> pages_;
};

}  // namespace hivegraph::graph
