#include "graph/shard/outcome_batch.h"

namespace hivegraph::graph {

// The second sizeof() stands for the allocations' headers and the entry of the owner's map.
OutcomeBatch::OutcomeBatch(const Id& id, size_t capacity_bytes,
                           std::shared_ptr<OutcomeMemory> memory)
    : id_(id),
      charged_bytes_(capacity_bytes + sizeof(OutcomeBatch) + sizeof(OutcomeBatch)),
      memory_(std::move(memory)) {
  elements_.reserve(capacity_bytes);
  memory_->add_bytes(id_.expiry, charged_bytes_);
}

void OutcomeBatch::add_outcome(const OutcomeKey& key, Outcome outcome) {
  const uint64_t number = id_.has_fences != 0 ? key.scope : key.sequence - id_.version;
  const uint64_t element = number << 2 | static_cast<uint64_t>(outcome);
  elements_ += view_bytes(element).substr(0, id_.get_element_size_bytes());
}

void OutcomeBatch::visit_outcomes(absl::FunctionRef<void(const OutcomeKey&, Outcome)> visit) const {
  const bool has_fences = id_.has_fences != 0;
  for (ByteReader input(elements_); !input.empty();) {
    const uint64_t element =
        has_fences ? input.read_value<uint64_t>() : input.read_value<uint32_t>();
    const uint64_t number = element >> 2;
    visit(has_fences ? OutcomeKey{id_.expiry, id_.version, number}
                     : OutcomeKey{id_.expiry, id_.version + number, id_.sender},
          static_cast<Outcome>(element & 3));
  }
}

}  // namespace hivegraph::graph
