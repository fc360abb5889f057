#include "runtime/tls.h"

#include <openssl/err.h>
#include <boost/asio/ip/address.hpp>

#include <cerrno>
#include <system_error>

namespace hivegraph {
namespace {

// Describes and clears this thread's OpenSSL error queue.
std::string take_error_text() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (error == 0) return std::generic_category().message(errno);
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason ? reason : "unknown error";
}

absl::Status check_file_loaded(int return_code, std::string_view role, const std::string& path) {
  if (return_code == 1) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("cannot use '{}' as the TLS {}: {}", path, role, take_error_text()));
}

WallTime read_expiry_time(const X509* certificate) {
  tm fields{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &fields);
  // A certificate without an expiry has the year 9999, which WallTime cannot represent.
  using std::chrono::system_clock;
  return system_clock::from_time_t(
      std::min(timegm(&fields), system_clock::to_time_t(system_clock::time_point::max())));
}

}  // namespace

TlsSession::~TlsSession() {
  send_close_notification();
  SSL_free(session_);
}

void TlsSession::send_close_notification() {
  if (SSL_is_init_finished(session_)) SSL_shutdown(session_);
  ERR_clear_error();
}

IoResult TlsSession::continue_handshake() {
  const int return_code = SSL_do_handshake(session_);
  return return_code == 1 ? IoResult{} : get_failure(return_code);
}

IoResult TlsSession::read_some(std::span<char> buffer) {
  IoResult failure{.status = read_status_};
  size_t total_size_bytes = 0;
  while (read_status_.ok() && total_size_bytes < buffer.size()) {
    const std::span<char> remaining = buffer.subspan(total_size_bytes);
    size_t size_bytes = 0;
    if (SSL_read_ex(session_, remaining.data(), remaining.size(), &size_bytes) != 1) {
      failure = get_failure(0);
      read_status_ = failure.status;
      break;
    }
    total_size_bytes += size_bytes;
  }
  return total_size_bytes > 0 ? IoResult{.size_bytes = total_size_bytes} : failure;
}

IoResult TlsSession::write_some(std::string_view bytes) {
  size_t size_bytes = 0;
  if (SSL_write_ex(session_, bytes.data(), bytes.size(), &size_bytes) != 1) return get_failure(0);
  return {.size_bytes = size_bytes};
}

bool TlsSession::has_buffered_input() const {
  return !read_status_.ok() || SSL_has_pending(session_) == 1;
}

bool TlsSession::needs_input() const { return SSL_want_read(session_); }

IoResult TlsSession::get_failure(int return_code) {
  switch (SSL_get_error(session_, return_code)) {
    case SSL_ERROR_WANT_READ:
      return {.wait = IoResult::Wait::Readable};
    case SSL_ERROR_WANT_WRITE:
      return {.wait = IoResult::Wait::Writable};
    case SSL_ERROR_ZERO_RETURN:
      return {.status = absl::OutOfRangeError("the connection was closed")};
    default:
      break;
  }
  // OpenSSL forbids a close notification after a fatal error.
  SSL_set_quiet_shutdown(session_, 1);
  const std::string text = "TLS: " + take_error_text();
  if (const auto result = SSL_get_verify_result(session_); result != X509_V_OK) {
    return {.status = absl::UnauthenticatedError(
                fmt::format("{} ({})", text, X509_verify_cert_error_string(result)))};
  }
  return {.status = absl::UnavailableError(text)};
}

absl::StatusOr<std::unique_ptr<TlsContext>> TlsContext::create(const TlsOptions& options) {
  auto result = std::make_unique<TlsContext>();
  result->options_ = options;
  RETURN_IF_ERROR(result->load_files());
  return result;
}

absl::Status TlsContext::load_files() {
  const TlsOptions& options = options_;
  ContextPointer new_context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = new_context.get();
  HIVEGRAPH_CHECK(context != nullptr, "SSL_CTX_new: {}", take_error_text());
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // Every protocol above frames its messages, so truncation needs no detection here.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);

  if (!options.certificate_path.empty()) {
    RETURN_IF_ERROR(check_file_loaded(
        SSL_CTX_use_certificate_chain_file(context, options.certificate_path.c_str()),
        "certificate", options.certificate_path));
    RETURN_IF_ERROR(check_file_loaded(
        SSL_CTX_use_PrivateKey_file(context, options.key_path.c_str(), SSL_FILETYPE_PEM), "key",
        options.key_path));
    RETURN_IF_ERROR(check_file_loaded(SSL_CTX_check_private_key(context), "key", options.key_path));
  }
  RETURN_IF_ERROR(check_file_loaded(
      options.ca_path.empty() ? SSL_CTX_set_default_verify_paths(context)
                              : SSL_CTX_load_verify_file(context, options.ca_path.c_str()),
      "certificate authority", options.ca_path));
  const std::scoped_lock lock(mutex_);
  context_.swap(new_context);
  return absl::OkStatus();
}

WallTime TlsContext::get_expiry_time() const {
  const std::scoped_lock lock(mutex_);
  const X509* certificate = SSL_CTX_get0_certificate(context_.get());
  if (!certificate) return {};
  WallTime expiry_time = read_expiry_time(certificate);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context_.get(), static_cast<void*>(&chain));
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    expiry_time = std::min(expiry_time, read_expiry_time(sk_X509_value(chain, index)));
  }
  return expiry_time;
}

SSL* TlsContext::create_session(int descriptor) const {
  const std::scoped_lock lock(mutex_);
  SSL* session = SSL_new(context_.get());
  HIVEGRAPH_CHECK(session && SSL_set_fd(session, descriptor) == 1, "SSL_new: {}",
                  take_error_text());
  return session;
}

std::unique_ptr<TlsSession> TlsContext::create_server_session(int descriptor) const {
  SSL* session = create_session(descriptor);
  SSL_set_accept_state(session);
  return std::make_unique<TlsSession>(session);
}

std::unique_ptr<TlsSession> TlsContext::create_client_session(int descriptor,
                                                              const std::string& host) const {
  SSL* session = create_session(descriptor);
  SSL_set_connect_state(session);
  SSL_set_verify(session, SSL_VERIFY_PEER, nullptr);
  HIVEGRAPH_CHECK(SSL_set1_host(session, host.c_str()) == 1, "SSL_set1_host failed for {}", host);
  // RFC 6066 permits no IP address as a server name.
  boost::system::error_code parse_error;
  boost::asio::ip::make_address(host, parse_error);
  if (parse_error) SSL_set_tlsext_host_name(session, host.c_str());
  return std::make_unique<TlsSession>(session);
}

}  // namespace hivegraph
