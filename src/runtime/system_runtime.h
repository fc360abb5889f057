// The runtime of a real process: threads, sockets, files and clocks of the operating system.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/runtime.h"

namespace hivegraph {

// Paths of PEM files.
struct TlsOptions {
  std::string certificate_path;  // The chain that listeners present; empty if none listens.
  std::string key_path;
  // An outgoing connection requires a certificate that these authorities issued for the host that
  // it connects to. Empty selects the system's trust store.
  std::string ca_path;
};

struct SystemRuntimeOptions {
  size_t reactor_count = 1;
  // If set, every listener and every outgoing connection uses TLS 1.2 or later.
  std::optional<TlsOptions> tls;
};

// Must outlive every timer, stream and listener that it created.
class SystemRuntime : public Runtime {
 public:
  // Runs the reactors until request_stop(), joins every thread, destroys the pending callbacks and
  // returns the first reason given. Call it at most once.
  virtual absl::Status run() = 0;

  // Runs `handler` on reactor 0 once the process has received SIGTERM or SIGINT, even before this
  // call. Call it before run().
  virtual void set_termination_handler(Callback<> handler) = 0;
  // Likewise for each SIGHUP.
  virtual void set_reload_handler(Callback<> handler) = 0;

  // Reads the TLS files again, for later connections. Changes nothing on failure or without TLS.
  // Thread-safe. Blocks.
  virtual absl::Status reload_tls_files() = 0;
  // The earliest expiry in the certificate chain, or the epoch without one. Thread-safe.
  virtual WallTime get_certificate_expiry_time() const = 0;
};

// Returns InvalidArgument, naming the file, if a TLS file is unusable. Ignores SIGPIPE in the whole
// process and raises its soft limit of open files to the hard limit.
absl::StatusOr<std::unique_ptr<SystemRuntime>> create_system_runtime(
    const SystemRuntimeOptions& options);

// The file system that every SystemRuntime uses.
FileSystem& get_system_file_system();

}  // namespace hivegraph
