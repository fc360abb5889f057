#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "graph/rate_meter.h"
#include "graph/reactor_context.h"
#include "graph/read_messages.h"
#include "graph/service/relay_selector.h"
#include "graph/service/shared_read.h"
#include "trace/shared_read.h"

namespace hivegraph::graph {

// Sends one reactor's reads. Those of cold lists go straight to the router.
//
// Identical reads of a hot list are coalesced: one fetch is in flight, and the reads that arrive
// meanwhile share the next. A read never shares a fetch that was sent before it arrived, and
// nothing is cached, so it is as linearizable as the fetch. When the leader asks for relays, the
// fetch goes to the fetcher of another reactor, which coalesces again.
class Fetcher {
 public:
  explicit Fetcher(ReactorContext& context);

  // Counts one read of `list` by a caller of the service.
  void record_read(const ListId& list) {
    if (--reads_until_sample_ == 0) sample_read(list);
  }

  // `on_reply` is called as by kv::Router.
  void fetch(const ReadRequest& request, MonotonicTime deadline, kv::ResponseCallback on_reply,
             kv::CallbackObjects objects = {});

  std::vector<HotList> get_hot_lists(size_t max_list_count);
  bool is_hot(const ListId& list) const;

 private:
  using Waiter = ReadWaiter<kv::ResponseCallback>;

  // The identical reads of this reactor, or those that it relays. A relay always fetches from the
  // leader, so relays never wait for each other. A group exists while its fetch is in flight.
  struct Group {
    ReadRequest request;
    bool is_relayed = false;
    bool is_common = false;  // Other reactors are likely to send the fetch in flight too.
    std::vector<Waiter> sharing;
    std::vector<Waiter> waiting;
    size_t waiting_fetch_count = 0;  // The sum of ReadRequest::fetch_count over `waiting`.
    trace::SharedReadTracer tracer;
  };
  using GroupKey = std::array<char, sizeof(ReadRequest) + 1>;

  static GroupKey make_group_key(const ReadRequest& request, bool is_relayed);

  void sample_read(const ListId& list);
  void send_to_leader(const ReadRequest& request, MonotonicTime deadline,
                      kv::ResponseCallback on_reply, kv::CallbackObjects objects = {});
  void relay_fetch(std::string_view payload, rpc::CallResponder responder);
  void join_group(ReadRequest request, bool is_relayed, Waiter waiter);
  void start_fetch(Group& group);
  void send_shared_fetch(Group& group, const ReadRequest& request);
  void retry_fetch(const ReadRequest& request, std::vector<Waiter> waiters);
  void finish_fetch(Group& group, const absl::StatusOr<std::string_view>& reply);

  ReactorContext& context_;
  uint64_t reads_until_sample_ = 1;
  double hot_rate_ = context_.options.hot_reads_per_second;
  RateMeter read_rates_;
  RelaySelector relays_;
  absl::flat_hash_map<GroupKey, std::unique_ptr<Group>> groups_;
  std::vector<std::unique_ptr<Group>> free_groups_;  // They keep the capacity of their vectors.
};

}  // namespace hivegraph::graph
