#include "runtime/disk_operation.h"

#include <array>

namespace hivegraph {
namespace {

// The epoch advances only once all operations of the previous one have ended.
struct EpochCounter {
  std::atomic<uint64_t>& get_pending_count() { return pending_counts[epoch % 2]; }
  uint64_t advance_epoch() { return pending_counts[(epoch + 1) % 2] == 0 ? ++epoch : epoch.load(); }

  std::atomic<uint64_t> epoch = 0;
  std::array<std::atomic<uint64_t>, 2> pending_counts{};  // By the parity of their epoch.
};

EpochCounter system_calls;
EpochCounter request_waits;

}  // namespace

DiskOperation::DiskOperation(Kind kind)
    : pending_count_(
          (kind == Kind::SystemCall ? system_calls : request_waits).get_pending_count()) {
  ++pending_count_;
}

uint64_t DiskOperation::poll_progress() {
  return system_calls.advance_epoch() + request_waits.advance_epoch();
}

}  // namespace hivegraph
