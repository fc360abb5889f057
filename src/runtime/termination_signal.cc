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
std::atomic<int> reload_descriptor = -1;
std::atomic<bool> has_signal = false;
std::atomic<bool> terminates_immediately = false;

void handle_signal(int /*signal_number*/) {
  has_signal = true;
  if (terminates_immediately) std::_Exit(EXIT_SUCCESS);
  eventfd_write(event_descriptor, 1);
}

void handle_reload_signal(int /*signal_number*/) { eventfd_write(reload_descriptor, 1); }

int create_event_descriptor() {
  const int descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  HIVEGRAPH_CHECK(descriptor >= 0, "eventfd failed with errno={}", errno);
  return descriptor;
}

}  // namespace

int watch_termination_signals() {
  static const int descriptor = [] {
    event_descriptor = create_event_descriptor();
    for (const int signal_number : {SIGTERM, SIGINT}) std::signal(signal_number, handle_signal);
    return event_descriptor.load();
  }();
  return descriptor;
}

int watch_reload_signals() {
  static const int descriptor = reload_descriptor = create_event_descriptor();
  std::signal(SIGHUP, handle_reload_signal);
  return descriptor;
}

bool has_termination_signal() { return has_signal; }

ImmediateTerminationScope::ImmediateTerminationScope() {
  terminates_immediately = true;
  if (has_signal) std::_Exit(EXIT_SUCCESS);
}

ImmediateTerminationScope::~ImmediateTerminationScope() { terminates_immediately = false; }

}  // namespace hivegraph
