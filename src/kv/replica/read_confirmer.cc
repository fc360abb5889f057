#include "kv/replica/read_confirmer.h"

#include "base/containers.h"
#include "kv/rebalancing/leader.h"
#include "slices/key_prefetcher.h"

namespace hivegraph::kv {
namespace {

constexpr size_t max_confirmed_size_bytes = 16 * kibibyte;

}  // namespace

ReadConfirmer::ReadConfirmer(StoreContext& context, Callback<const ReceivedRequest&> on_unconfirmed)
    : context_(context),
      vote_epoch_(context.vote_epochs[context.reactor.get_index()]),
      max_held_size_bytes_(context.get_request_limit_bytes()),
      on_unconfirmed_(std::move(on_unconfirmed)),
      on_released_(std::bind_front(&ReadConfirmer::release_read, this)) {
  vote_epoch_ = (context.reactor.generate_random() >> 1) + 1;
  context.router.get_epoch_prober().start_probing(context.vote_epochs);
}

void ReadConfirmer::add_witness(Replica& replica, rpc::Address source, uint64_t vote_epoch) {
  const Group new_group{&replica, replica.get_leader(), &replica.get_state_machine(),
                        replica.find_rows(), source.node};
  Group& group = groups_.try_emplace(replica.get_name().shard, new_group).first->second;
  group.witness_epochs[group.first_witness == source.node ? 0 : 1] = vote_epoch;
}

const ReadConfirmer::Group* ReadConfirmer::find_group(ShardId shard) const {
  const auto entry = groups_.find(shard);
  return entry == groups_.end() ? nullptr : &entry->second;
}

bool ReadConfirmer::has_witness(ShardId shard, uint64_t vote_epoch) const {
  const Group* group = find_group(shard);
  return group != nullptr && vote_epoch != 0 && contains(group->witness_epochs, vote_epoch);
}

bool ReadConfirmer::add_read(const ReceivedRequest& received) {
  return received.vote_epoch != 0 ? confirm_read(received, received.vote_epoch)
                                  : hold_read(received);
}

bool ReadConfirmer::hold_read(const ReceivedRequest& received) {
  EpochProber& prober = context_.router.get_epoch_prober();
  const RouteTarget target = context_.router.get_routes().find_target(received.request.key);
  if (prober.get_held_size_bytes() > max_held_size_bytes_) return false;
  const auto ticket = prober.request_ticket(target);
  if (!ticket || !has_witness(received.shard, ticket->vote_epoch)) return false;
  const NodeId witness = context_.router.get_routes().get_node(ticket->node_index);
  char* output = prober.hold_message(
      *ticket, sizeof(witness) + RequestQueue::get_record_size_bytes(received), on_released_);
  RequestQueue::store_record(store_value(output, witness), received);
  return true;
}

void ReadConfirmer::release_read(std::string_view record, uint64_t vote_epoch) {
  ByteReader input(record);
  const auto witness = input.read_value<NodeId>();
  ReceivedRequest received = RequestQueue::read_record(input);
  received.request.responder.trace.end_stage(trace::Stage::Confirmation,
                                             context_.reactor.get_time(), witness);
  if (!confirm_read(received, vote_epoch)) on_unconfirmed_(received);
}

bool ReadConfirmer::confirm_read(const ReceivedRequest& received, uint64_t vote_epoch) {
  if (!has_witness(received.shard, vote_epoch)) return false;
  if (confirmed_reads_.empty()) context_.reactor.defer(Phase::Process, [this] { execute_reads(); });
  confirmed_reads_.push_request(received);
  if (confirmed_reads_.get_size_bytes() > max_confirmed_size_bytes) execute_reads();
  return true;
}

void ReadConfirmer::execute_reads() {
  confirmed_reads_.visit_request_groups([&](std::span<ReceivedRequest> requests) {
    slices::KeyPrefetcher prefetcher;
    for (const ReceivedRequest& received : requests) {
      if (const Group* group = find_group(received.shard)) {
        prefetcher.add_key(*group->rows, received.request.key, /*is_read=*/true);
        group->replica->prefetch_read_state();
        group->leader->prefetch_read_state();
        prefetch_state_machine(*group->machine);
      }
    }
    prefetcher.start_pipeline();
    for (const ReceivedRequest& received : requests) {
      if (const Group* group = find_group(received.shard)) {
        group->machine->prefetch_read(received.request);
      }
    }
    for (ReceivedRequest& received : requests) {
      prefetcher.advance_pipeline();
      const Group* group = find_group(received.shard);
      if (!group || !group->leader->execute_confirmed_read(received)) on_unconfirmed_(received);
    }
  });
  confirmed_reads_.clear();
}

}  // namespace hivegraph::kv
