#include "runtime/disk_operation.h"

#include <array>
#include <atomic>

namespace hivegraph {
namespace {

std::atomic<uint64_t> current_epoch = 0;
std::array<std::atomic<uint64_t>, 2> pending_counts{};  // By the parity of their epoch.

}  // namespace

DiskOperation::DiskOperation() : epoch_(current_epoch) { ++pending_counts[epoch_ % 2]; }

DiskOperation::~DiskOperation() { --pending_counts[epoch_ % 2]; }

uint64_t DiskOperation::poll_progress() {
  return pending_counts[(current_epoch + 1) % 2] == 0 ? ++current_epoch : current_epoch.load();
}

}  // namespace hivegraph
