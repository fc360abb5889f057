#include "graph/shard/lost_write.h"

#include <algorithm>

#include "base/codec.h"
#include "graph/read_messages.h"

namespace hivegraph::graph {

bool precedes_own_loss(const ShardState& state, const Intent& intent) {
  const Key key =
      intent.get_key(intent.records.index_entry ? SectionKind::Index : SectionKind::Forward);
  const auto follows_intent = [&](const Loss& loss) {
    return intent.version <= loss.max_lost_version && loss.range.contains(key.view());
  };
  return state.shard.has_unrecorded_loss() ||
         std::ranges::any_of(state.loss_set.losses, follows_intent);
}

void check_forward_link(kv::Router& router, const Intent& intent, bool requires_proof,
                        MonotonicTime deadline, Callback<absl::StatusOr<bool>> on_done) {
  const ReadRequest request = ReadRequest::for_list(ReadKind::Count, intent.edge.get_forward_list(),
                                                    {intent.get_link(), intent.get_link()});
  const Key key = request.get_key();
  const kv::RequestOptions options{kv::RequestKind::Read, kv::Priority::Critical, deadline};
  router.send_request(
      key.view(), view_bytes(request), options,
      [&router, key, options, is_add = intent.is_add, requires_proof,
       on_done = std::move(on_done)](const absl::StatusOr<std::string_view>& count) mutable {
        if (!count.ok()) return on_done(count.status());
        const bool is_present = load_value<uint64_t>(ReadReply(*count).body.data()) > 0;
        if (is_present == is_add) return on_done(true);
        if (requires_proof) return on_done(false);
        // This read comes second, so it shows every loss that has affected the link.
        router.send_request(key.view(), view_bytes(ReadKind::Losses), options,
                            [key, on_done = std::move(on_done)](
                                const absl::StatusOr<std::string_view>& page) mutable {
                              if (!page.ok()) return on_done(page.status());
                              on_done(get_integrity(decode_trusted<LossPage>(*page).losses,
                                                    key.view()) != Integrity::Intact);
                            });
      });
}

}  // namespace hivegraph::graph
