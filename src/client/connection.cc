#include "client/connection.h"

#include <fmt/core.h>

#include <array>
#include <optional>
#include <utility>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "base/address.h"
#include "client/resp.h"

namespace hivegraph::client {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

HostAndPort split_address_or_throw(const std::string& address) {
  if (const auto result = split_address(address)) return *result;
  throw Error(ErrorCode::InvalidRequest,
              fmt::format("address must be HOST:PORT, got '{}'", address));
}

asio::ssl::context create_tls_context(const TlsOptions& options) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  context.set_verify_mode(asio::ssl::verify_peer);
  error_code error;
  const auto check_loaded = [&](const std::string& path) {
    if (!error) return;
    throw Error(ErrorCode::InvalidRequest,
                fmt::format("cannot load TLS file '{}': {}", path, error.message()));
  };
  if (options.ca_file.empty()) {
    context.set_default_verify_paths();
  } else {
    context.load_verify_file(options.ca_file, error);
    check_loaded(options.ca_file);
  }
  if (!options.certificate_file.empty()) {
    context.use_certificate_chain_file(options.certificate_file, error);
    check_loaded(options.certificate_file);
    context.use_private_key_file(options.key_file, asio::ssl::context::pem, error);
    check_loaded(options.key_file);
  }
  return context;
}

class AsioConnection final : public Connection {
 public:
  AsioConnection(std::string address, const ClientOptions& options) : address_(std::move(address)) {
    const Clock::time_point deadline = Clock::now() + options.connect_timeout;
    const HostAndPort endpoint = split_address_or_throw(address_);
    const TlsOptions& tls = options.tls;
    if (tls.enabled || !tls.ca_file.empty() || !tls.certificate_file.empty() ||
        !tls.key_file.empty()) {
      tls_context_ = create_tls_context(tls);
    }
    connect_socket(endpoint, deadline);
    if (tls_context_) start_tls(*tls_context_, endpoint.host, deadline);
    start_read();
  }

  bool is_open() override {
    context_.restart();
    context_.poll();
    return !error_;
  }

  void send_requests(std::string requests) override {
    // The previous write is complete, but its handler may not have run yet.
    wait_for_operation(Clock::now() + std::chrono::seconds(1));
    output_ = std::move(requests);
    visit_stream(
        [&](auto& stream) { asio::async_write(stream, asio::buffer(output_), start_operation()); });
  }

  bool wait_for_input(std::chrono::milliseconds timeout) override {
    const Clock::time_point deadline = Clock::now() + timeout;
    enable_keepalive();
    while (input_offset_ == input_.size()) {
      throw_if_failed();
      context_.restart();
      if (context_.run_one_until(deadline) == 0) return false;
    }
    return true;
  }

  Reply receive_reply(std::chrono::milliseconds timeout) override {
    const Clock::time_point deadline = Clock::now() + timeout;
    while (true) {
      const std::string_view input = std::string_view(input_).substr(input_offset_);
      size_t reply_size = 0;
      const ParseResult result = framer_.find_reply(input, reply_size);
      if (result == ParseResult::Complete) {
        input_offset_ += reply_size;
        has_replied_ = true;
        return decode_reply(input);
      }
      if (result == ParseResult::Malformed) {
        throw Error(ErrorCode::Protocol,
                    fmt::format("{}: reply is not RESP; expected a client port", address_));
      }
      input_.erase(0, std::exchange(input_offset_, 0));
      run_handler(deadline);
    }
  }

 private:
  struct OperationHandler {
    AsioConnection* connection;

    void operator()(const error_code& error, const auto&... /*results*/) const {
      connection->operation_pending_ = false;
      if (error) connection->error_ = error;
    }
  };

  OperationHandler start_operation() {
    operation_pending_ = true;
    return {this};
  }

  void visit_stream(const auto& visit) {
    if (tls_stream_) {
      visit(*tls_stream_);
    } else {
      visit(socket_);
    }
  }

  void connect_socket(const HostAndPort& endpoint, Clock::time_point deadline) {
    const auto endpoints =
        tcp::resolver(context_).resolve(endpoint.host, std::to_string(endpoint.port), error_);
    throw_if_failed();
    asio::async_connect(socket_, endpoints, start_operation());
    wait_for_operation(deadline);
    socket_.set_option(tcp::no_delay(true), error_);
    // After a graceful close, the kernel would keep retransmitting abandoned writes.
    socket_.set_option(tcp::socket::linger(true, 0), error_);
  }

  // Only a packet reveals that the node's machine has restarted, or a firewall dropped the flow.
  void enable_keepalive() {
    constexpr int interval_seconds = 5;
    for (const int option : {TCP_KEEPIDLE, TCP_KEEPINTVL}) {
      setsockopt(socket_.native_handle(), IPPROTO_TCP, option, &interval_seconds, sizeof(int));
    }
    socket_.set_option(tcp::socket::keep_alive(true));
  }

  void start_tls(asio::ssl::context& context, const std::string& host, Clock::time_point deadline) {
    auto& stream = tls_stream_.emplace(socket_, context);
    stream.set_verify_callback(asio::ssl::host_name_verification(host));
    // RFC 6066 permits no IP address as a server name.
    error_code parse_error;
    asio::ip::make_address(host, parse_error);
    if (parse_error) SSL_set_tlsext_host_name(stream.native_handle(), host.c_str());
    stream.async_handshake(asio::ssl::stream_base::client, start_operation());
    while (operation_pending_) run_handler(deadline);
    if (error_.category() == asio::error::get_ssl_category()) {
      throw Error(ErrorCode::AccessDenied,
                  fmt::format("{}: TLS handshake failed: {}", address_, error_.message()));
    }
    throw_if_failed();
  }

  void start_read() {
    visit_stream([this](auto& stream) {
      stream.async_read_some(asio::buffer(read_buffer_), [this](error_code error, size_t size) {
        input_.append(read_buffer_.data(), size);
        if (error) {
          error_ = error;
        } else {
          start_read();
        }
      });
    });
  }

  void wait_for_operation(Clock::time_point deadline) {
    while (operation_pending_) run_handler(deadline);
    throw_if_failed();
  }

  void run_handler(Clock::time_point deadline) {
    throw_if_failed();
    context_.restart();
    if (context_.run_one_until(deadline) == 0) error_ = asio::error::timed_out;
  }

  void throw_if_failed() const {
    if (!error_) return;
    const bool closed = error_ == asio::error::eof;
    std::string reason = closed ? "Connection closed" : error_.message();
    if (closed && !has_replied_ && !tls_context_) reason += " (the node may require TLS)";
    throw Error(ErrorCode::Unreachable, fmt::format("{}: {}", address_, reason));
  }

  std::string address_;
  asio::io_context context_{1};
  tcp::socket socket_{context_};
  std::optional<asio::ssl::context> tls_context_;
  std::optional<asio::ssl::stream<tcp::socket&>> tls_stream_;
  error_code error_;
  bool has_replied_ = false;
  bool operation_pending_ = false;  // A connect, handshake or write; a read is always pending.
  std::string output_;
  std::array<char, 65536> read_buffer_{};
  std::string input_;
  size_t input_offset_ = 0;
  ReplyFramer framer_;
};

}  // namespace

std::unique_ptr<Connection> open_connection(const std::string& address,
                                            const ClientOptions& options) {
  return std::make_unique<AsioConnection>(address, options);
}

}  // namespace hivegraph::client
