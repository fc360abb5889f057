#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "kv/request.h"

namespace hivegraph::graph {

// The senders of a leader's single-edge Begin requests that wait for a load.
//
// A sender cannot abandon a write, so one behind a slow disk would delay every later reply of its
// client's connection. Nothing has been proposed yet, so the leader refuses it instead. The router
// then fails it if it sheds load, and otherwise resends it to the same load, which is still queued.
class DeferredBegins {
 public:
  static constexpr Duration max_wait = 250ms;

  bool empty() const { return senders_.empty(); }
  void clear() { senders_.clear(); }

  // Returns a number that is not zero.
  uint64_t add_sender(const kv::Responder& responder, MonotonicTime now) {
    senders_.emplace_hint(senders_.end(), ++last_number_,
                          Sender{responder.address, responder.attempt_id, now});
    return last_number_;
  }
  // Returns false if the request has been refused.
  bool remove_sender(uint64_t number) { return senders_.erase(number) != 0; }

  // Removes the senders that have waited for `max_wait`, and calls refuse(responder) for each.
  void refuse_overdue_senders(MonotonicTime now, const auto& refuse) {
    while (!senders_.empty() && now - senders_.begin()->second.start_time >= max_wait) {
      const Sender sender = senders_.extract(senders_.begin()).mapped();
      refuse(kv::Responder{sender.address, sender.attempt_id, trace::Trace(sender.start_time)});
    }
  }

 private:
  struct Sender {
    rpc::Address address;
    uint64_t attempt_id;
    MonotonicTime start_time;
  };

  absl::btree_map<uint64_t, Sender> senders_;
  uint64_t last_number_ = 0;
};

}  // namespace hivegraph::graph
