// Identifiers, time and callback types that every layer shares.
#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace hivegraph {

// Identifies one data directory. Random and never reused; zero means none.
enum class NodeId : uint64_t {};
// Below 2^53, so that every client can represent it. Never reused; zero means none.
enum class ShardId : uint64_t {};
// Unique within a shard, increasing and never reused; zero means none.
enum class ReplicaId : uint32_t {};
// Selects a reactor on any node: the one with index `lane % reactor_count`.
enum class Lane : uint16_t {};

constexpr uint64_t format_as(NodeId id) { return static_cast<uint64_t>(id); }
constexpr uint64_t format_as(ShardId id) { return static_cast<uint64_t>(id); }
constexpr uint32_t format_as(ReplicaId id) { return static_cast<uint32_t>(id); }

constexpr size_t get_reactor_index(Lane lane, size_t reactor_count) {
  return static_cast<uint32_t>(lane) % static_cast<uint32_t>(reactor_count);
}

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

struct MonotonicClock;
struct ClusterClock;
// Local to one process. Drives timers and timeouts.
using MonotonicTime = std::chrono::time_point<MonotonicClock, Duration>;
// Monotonic time plus an offset that rises to the greatest time seen. Drives expiry only.
using ClusterTime = std::chrono::time_point<ClusterClock, Duration>;
// Unix time. It can jump in both directions.
using WallTime = std::chrono::sys_time<Duration>;

// A move-only function. Captures of up to 16 bytes need no allocation.
template <typename... Arguments>
using Callback = absl::AnyInvocable<void(Arguments...)>;

inline constexpr size_t kibibyte = 1024;
inline constexpr size_t mebibyte = 1024 * kibibyte;

}  // namespace hivegraph
