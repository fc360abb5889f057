#include "runtime/termination_signal.h"

#include <sys/eventfd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>

#include "base/status.h"

namespace hivegraph {
namespace {

std::atomic<int> event_descriptor = -1;
std::atomic<bool> has_signal = false;
std::atomic<bool> terminates_immediately = false;

void handle_signal(int /*signal_number*/) {
  has_signal = true;
  if (terminates_immediately) std::_Exit(EXIT_SUCCESS);
  eventfd_write(event_descriptor, 1);
}

}  // namespace

int watch_termination_signals() {
  static const int descriptor = [] {
    event_descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
    HIVEGRAPH_CHECK(event_descriptor >= 0, "eventfd failed with errno={}", errno);
    for (const int signal_number : {SIGTERM, SIGINT}) std::signal(signal_number, handle_signal);
    return event_descriptor.load();
  }();
  return descriptor;
}

bool has_termination_signal() { return has_signal; }

ImmediateTerminationScope::ImmediateTerminationScope() {
  terminates_immediately = true;
  if (has_signal) std::_Exit(EXIT_SUCCESS);
}

ImmediateTerminationScope::~ImmediateTerminationScope() { terminates_immediately = false; }

}  // namespace hivegraph
