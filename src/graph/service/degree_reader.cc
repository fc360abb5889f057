#include "graph/service/degree_reader.h"

#include "graph/service/list_walker.h"

namespace hivegraph::graph {

void DegreeReader::read_degree(const ListId& list, MonotonicTime deadline,
                               ResultCallback<uint64_t> on_done) {
  Operation& operation = *operations_.acquire();
  operation = {list, context_.reactor.get_time(), deadline, std::move(on_done)};
  if (reuse_sum(operation)) return;
  fetcher_.fetch(ReadRequest::for_list(ReadKind::Count, list), deadline,
                 [this, &operation](const absl::StatusOr<std::string_view>& reply) {
                   if (reply.ok()) {
                     handle_first_reply(operation, ReadReply(*reply));
                   } else {
                     finish_operation(operation, reply.status());
                   }
                 });
}

bool DegreeReader::reuse_sum(Operation& operation) {
  const auto entry = sums_.find(operation.list);
  if (entry == sums_.end() || entry->second->expiry <= operation.start_time) return false;
  Sum& sum = *entry->second;
  if (sum.is_complete) {
    context_.reactor.defer(Phase::Process, [this, &operation, link_count = sum.link_count] {
      finish_operation(operation, link_count);
    });
    return true;
  }
  if (sum.deadline > operation.deadline) return false;
  sum.waiters.push_back(&operation);
  return true;
}

void DegreeReader::handle_first_reply(Operation& operation, const ReadReply& reply) {
  const auto link_count = load_value<uint64_t>(reply.body.data());
  if (!reply.next) {
    finish_operation(operation, link_count);
    return;
  }
  if (reuse_sum(operation)) return;
  const Duration reuse_duration = context_.options.degree_reuse_duration;
  if (const MonotonicTime now = context_.reactor.get_time(); now >= next_cleanup_time_) {
    next_cleanup_time_ = now + reuse_duration;
    absl::erase_if(sums_, [&](const auto& entry) { return entry.second->expiry <= now; });
  }
  const ListId list = operation.list;
  const auto sum =
      std::make_shared<Sum>(operation.start_time + reuse_duration, operation.deadline, link_count);
  sum->waiters.push_back(&operation);
  sums_[list] = sum;
  count_links(list, {.newest = *reply.next}, operation.deadline,
              [this, list, sum](const absl::StatusOr<uint64_t>& older_link_count) {
                sum->link_count += older_link_count.value_or(0);
                finish_sum(list, *sum, older_link_count.status());
              });
}

void DegreeReader::count_links(const ListId& list, const LinkRange& range, MonotonicTime deadline,
                               ResultCallback<uint64_t> on_done) {
  const auto link_count = std::make_shared<uint64_t>(0);
  const auto add_count = [link_count](const ReadReply& reply) {
    *link_count += load_value<uint64_t>(reply.body.data());
    return true;
  };
  auto finish_walk = [link_count,
                      on_done = std::move(on_done)](const absl::Status& status) mutable {
    on_done(status.ok() ? absl::StatusOr<uint64_t>(*link_count) : status);
  };
  walk_list(fetcher_, context_.router.get_routes(),
            {ReadRequest::for_list(ReadKind::Count, list, range), deadline, max_walk_width,
             add_count, std::move(finish_walk)});
}

void DegreeReader::finish_sum(const ListId& list, Sum& sum, const absl::Status& status) {
  sum.is_complete = status.ok();
  if (!status.ok()) sums_.erase(list);
  const auto result = status.ok() ? absl::StatusOr<uint64_t>(sum.link_count) : status;
  for (Operation* operation : std::exchange(sum.waiters, {})) finish_operation(*operation, result);
}

void DegreeReader::finish_operation(Operation& operation, const absl::StatusOr<uint64_t>& result) {
  operation.on_done(result);
  operations_.release(&operation);
}

}  // namespace hivegraph::graph
