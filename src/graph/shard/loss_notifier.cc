#include "graph/shard/loss_notifier.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "graph/write_messages.h"

namespace hivegraph::graph {
namespace {

constexpr Duration retry_interval = 20ms;
constexpr Duration failure_retry_interval = 1s;
constexpr Duration request_timeout = 5s;

}  // namespace

LossNotifier::LossNotifier(const ShardState& state, ReactorContext& context, uint64_t loss_id)
    : state_(state),
      context_(context),
      loss_id_(loss_id),
      next_key_(state.shard.get_descriptor().range.end),
      timer_(context.reactor.create_timer([this] { send_notice(); })) {
  timer_->schedule_after(Duration::zero());
}

void LossNotifier::send_notice() {
  const std::vector<Loss>& losses = state_.loss_set.losses;
  is_recorded_ |= std::ranges::find(losses, loss_id_, &Loss::id) != losses.end();
  if (!is_recorded_) return timer_->schedule_after(retry_interval);
  if (find_local_loss(losses) == nullptr) return;
  if (context_.endpoint.get_cluster_version() < add_record_version) {
    return timer_->schedule_after(failure_retry_interval);
  }
  if (next_key_.front() != key_space_prefix) {
    if (std::exchange(has_wrapped_, true)) return;
    next_key_.assign(1, key_space_prefix);
  }
  if (has_wrapped_ && next_key_ >= state_.shard.get_descriptor().range.start) return;
  // A leader that knows no remote losses finds no loss with this `version`, and replies at once.
  const WriteHeader header{
      .step = WriteStep::EndRepair, .is_add = 1, .sender = loss_id_, .version = UINT64_MAX};
  context_.router.send_request(
      next_key_, view_bytes(header),
      {kv::RequestKind::Write, kv::Priority::Critical,
       context_.reactor.get_time() + request_timeout},
      [weak = weak_from_this()](const absl::StatusOr<std::string_view>& reply) {
        if (const auto notifier = weak.lock()) notifier->handle_reply(reply);
      });
}

void LossNotifier::handle_reply(const absl::StatusOr<std::string_view>& reply) {
  if (!reply.ok()) return timer_->schedule_after(retry_interval);
  if (reply->empty()) {
    // The shard has logged the record, and answers the next notice with its range.
    if (std::exchange(has_empty_reply_, true))
      return timer_->schedule_after(failure_retry_interval);
    return send_notice();
  }
  const auto page = decode_trusted<LossPage>(*reply);
  if (find_local_loss(page.losses) != nullptr) return;
  next_key_ = page.next_key;
  has_empty_reply_ = false;
  send_notice();
}

}  // namespace hivegraph::graph
