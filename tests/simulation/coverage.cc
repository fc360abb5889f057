#include "simulation/coverage.h"

#include <sys/mman.h>

#include "base/status.h"

namespace hivegraph::simulation {

EventCounts& get_event_counts() {
  static EventCounts counts;
  return counts;
}

Coverage::Coverage() {
  const size_t size = get_event_counts().size();
  void* memory = mmap(nullptr, size * sizeof(uint64_t), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  HIVEGRAPH_CHECK(memory != MAP_FAILED, "mmap failed with errno {}", errno);
  seed_counts_ = {static_cast<std::atomic<uint64_t>*>(memory), size};
}

Coverage::~Coverage() { munmap(seed_counts_.data(), seed_counts_.size_bytes()); }

void Coverage::add_seed() {
  HIVEGRAPH_CHECK(get_event_counts().size() == seed_counts_.size(),
                  "a seed counted {} events, but {} were declared", get_event_counts().size(),
                  seed_counts_.size());
  auto seed_count = seed_counts_.begin();
  for (const auto& [name, count] : get_event_counts()) *seed_count++ += count > 0 ? 1 : 0;
}

EventCounts Coverage::get_seed_counts() const {
  EventCounts counts = get_event_counts();
  auto seed_count = seed_counts_.begin();
  for (auto& [name, count] : counts) count = *seed_count++;
  return counts;
}

}  // namespace hivegraph::simulation
