// Counts faults and rare events, so that a run of many seeds can prove that each one occurred.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <span>
#include <string>

namespace hivegraph::simulation {

using EventCounts = std::map<std::string, uint64_t>;

// The counts of this process, which runs one seed. Adding a key declares an event.
EventCounts& get_event_counts();

template <size_t size>
struct EventName {
  // NOLINTNEXTLINE(*-explicit-*): a literal must convert to a template argument.
  constexpr EventName(const char (&literal)[size]) { std::ranges::copy(literal, text.begin()); }

  std::array<char, size> text{};
};

template <EventName name>
inline uint64_t& event_count = get_event_counts()[name.text.data()];

// The call's presence in the program declares the event, even if it never runs.
template <EventName name>
void count_event(uint64_t count = 1) {
  event_count<name> += count;
}

// Counts the seeds in which each declared event occurred, in memory that child processes share.
class Coverage {
 public:
  // Every event must be declared already.
  Coverage();
  Coverage(const Coverage&) = delete;
  ~Coverage();

  // Adds the events of this process.
  void add_seed();
  EventCounts get_seed_counts() const;

 private:
  std::span<std::atomic<uint64_t>> seed_counts_;  // In the order of get_event_counts().
};

}  // namespace hivegraph::simulation
