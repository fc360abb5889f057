// Records SIGTERM and SIGINT for the whole process, so that none is lost while no runtime runs.
#pragma once

namespace hivegraph {

// The first call installs the signal handler. Returns a descriptor, which the caller must neither
// read nor close, that is readable from the first signal on.
int watch_termination_signals();

bool has_termination_signal();

}  // namespace hivegraph
