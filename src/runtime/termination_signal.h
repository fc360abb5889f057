// Records SIGTERM and SIGINT for the whole process, so that none is lost while no runtime runs.
#pragma once

namespace hivegraph {

// The first call installs the signal handler. Returns a descriptor, which the caller must neither
// read nor close, that is readable from the first signal on.
int watch_termination_signals();

bool has_termination_signal();

// The same for SIGHUP. The result is an eventfd that counts the signals, and the caller reads it.
int watch_reload_signals();

// While it exists, an earlier or later signal ends the process at once with status 0. That is for
// long blocking work that is safe against a crash, while the process serves nobody.
class ImmediateTerminationScope {
 public:
  ImmediateTerminationScope();
  ImmediateTerminationScope(const ImmediateTerminationScope&) = delete;
  ~ImmediateTerminationScope();
};

}  // namespace hivegraph
