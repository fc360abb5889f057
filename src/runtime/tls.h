// TLS on nonblocking sockets.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "runtime/system_runtime.h"

namespace hivegraph {

// The outcome of one nonblocking operation.
struct IoResult {
  enum class Wait : uint8_t { None, Readable, Writable };

  size_t size_bytes = 0;
  Wait wait = Wait::None;  // The readiness that the operation needs before it is repeated.
  absl::Status status;
};

class TlsSession {
 public:
  explicit TlsSession(SSL* session) : session_(session) {}
  TlsSession(const TlsSession&) = delete;
  // Sends the close notification, so the socket must still be open.
  ~TlsSession();

  // Fails with Unauthenticated if the remote certificate is rejected.
  IoResult continue_handshake();
  // Decrypts as many records as are available and fit.
  IoResult read_some(std::span<char> buffer);
  IoResult write_some(std::string_view bytes);
  void send_close_notification();
  // Whether a read can complete although the socket is not readable.
  bool has_buffered_input() const;
  // Whether the last operation has stopped because the socket had no more input.
  bool needs_input() const;

 private:
  IoResult get_failure(int return_code);

  SSL* session_;
  absl::Status read_status_;
};

// Thread-safe.
class TlsContext {
 public:
  static absl::StatusOr<std::unique_ptr<TlsContext>> create(const TlsOptions& options);

  // Reads the files again, for later sessions. Changes nothing on failure. Blocks.
  absl::Status load_files();
  // The earliest in the certificate chain; the epoch without a certificate.
  WallTime get_expiry_time() const;

  std::unique_ptr<TlsSession> create_server_session(int descriptor) const;
  std::unique_ptr<TlsSession> create_client_session(int descriptor, const std::string& host) const;

 private:
  SSL* create_session(int descriptor) const;

  using ContextPointer = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

  TlsOptions options_;
  mutable std::mutex mutex_;
  ContextPointer context_{nullptr, SSL_CTX_free};  // Each session holds a reference of its own.
};

}  // namespace hivegraph
