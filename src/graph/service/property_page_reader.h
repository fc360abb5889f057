#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "graph/service/page_reader.h"
#include "graph/service/shared_read.h"
#include "graph/service/slice_pacer.h"

namespace hivegraph::graph {

// Reads pages with properties. A page takes one request if the shard of a forward list has it all
// cached. Otherwise its links are read, and then the properties of their edges. A link whose edge
// is removed in between is replaced by the next one of the list.
class PropertyPageReader {
 public:
  PropertyPageReader(ReactorContext& context, Fetcher& fetcher, PageReader& pages)
      : context_(context), fetcher_(fetcher), pages_(pages) {}

  // Identical reads of a reverse list within one reactor iteration share one operation, which
  // starts after all of them.
  void read_page(const PageRequest& request, MonotonicTime deadline, ResultCallback<Page> on_done);

 private:
  class Operation;

  // Another client's write waits for the same disks and reactors several times.
  static constexpr Duration target_lookup_queue_delay = 1ms;

  // A request and its credit.
  using SharingKey = std::pair<std::array<char, sizeof(ReadRequest)>, size_t>;
  using Waiter = ReadWaiter<ResultCallback<Page>>;

  void start_shared_read(const PageRequest& request, std::vector<Waiter> waiters);

  ReactorContext& context_;
  Fetcher& fetcher_;
  PageReader& pages_;
  SliceSizer lookup_sizer_{target_lookup_queue_delay};
  absl::flat_hash_map<SharingKey, std::vector<Waiter>> waiters_;
};

}  // namespace hivegraph::graph
