#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "graph/shard/outcome_memory.h"
#include "graph/write_messages.h"

namespace hivegraph::graph {

// Identifies a request or a fence. Duplicates of a request have the same expiry.
struct OutcomeKey {
  ClusterTime expiry;
  uint64_t sequence = 0;
  uint64_t scope = 0;  // Random or a hash. Its 62 low bits count.
};

// The outcomes of one command with many edges, as a list without an index. A request takes 4 bytes
// and a fence 8.
class OutcomeBatch {
 public:
  // Equal for all commands that can repeat one of the batch's requests or fences. It is stored.
  struct Id {
    ClusterTime expiry;
    uint64_t version = 0;
    uint64_t sender = 0;
    uint64_t has_fences = 0;

    static Id for_fences(ClusterTime expiry, uint64_t version) {
      return {.expiry = expiry, .version = version, .has_fences = 1};
    }
    size_t get_element_size_bytes() const {
      return has_fences != 0 ? sizeof(uint64_t) : sizeof(uint32_t);
    }
    auto operator<=>(const Id&) const = default;
  };

  // Keeps its size included in `memory`.
  OutcomeBatch(const Id& id, size_t capacity_bytes, std::shared_ptr<OutcomeMemory> memory);
  OutcomeBatch(const OutcomeBatch&) = delete;
  ~OutcomeBatch() { memory_->remove_bytes(id_.expiry, charged_bytes_); }

  // `outcome` is Applied, Unchanged or Aborted.
  void add_outcome(const OutcomeKey& key, Outcome outcome);
  void visit_outcomes(absl::FunctionRef<void(const OutcomeKey&, Outcome)> visit) const;

  std::string_view get_bytes() const { return elements_; }
  void load_bytes(std::string_view bytes) { elements_ = bytes; }

 private:
  Id id_;
  // Each is the ordinal of a request or the scope of a fence, above two bits with the outcome.
  std::string elements_;
  size_t charged_bytes_;
  std::shared_ptr<OutcomeMemory> memory_;
};

}  // namespace hivegraph::graph
