#include "runtime/system_network.h"

#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include <cerrno>
#include <list>
#include <map>
#include <optional>

#include "base/address.h"
#include "base/logging.h"
#include "runtime/descriptor_budget.h"
#include "runtime/host_resolver.h"
#include "runtime/socket_stream.h"
#include "runtime/thread_scheduling.h"

namespace hivegraph {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr size_t max_accepts_per_iteration = 64;
constexpr Duration accept_retry_delay = 100ms;
constexpr size_t max_tls_handshake_count = 1024;
constexpr Duration tls_handshake_timeout = 10s;
// A handshake takes milliseconds of processor time, and thousands of clients can connect at once.
constexpr Duration max_handshake_time_per_iteration = 5ms;
constexpr Duration certificate_warning_interval = 60s;

std::string format_endpoint(const tcp::endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return endpoint.address().is_v6() ? fmt::format("[{}]:{}", host, endpoint.port())
                                    : fmt::format("{}:{}", host, endpoint.port());
}

// A failure here means that the connection was reset, which its first operation reports.
std::unique_ptr<DetachedSocket> prepare_socket(tcp::socket& socket, const tcp::endpoint& remote) {
  error_code ignored;
  socket.set_option(tcp::no_delay(true), ignored);
  socket.set_option(tcp::socket::keep_alive(true), ignored);
  socket.non_blocking(true, ignored);
  return std::make_unique<DetachedSocket>(socket.release(ignored), format_endpoint(remote));
}

class SocketListener final : public Listener {
 public:
  SocketListener(SystemReactor& reactor, const TlsContext* tls, tcp::acceptor acceptor,
                 Callback<std::unique_ptr<Stream>> on_accepted)
      : reactor_(reactor),
        tls_(tls),
        acceptor_(std::move(acceptor)),
        local_address_(format_endpoint(acceptor_.local_endpoint())),
        on_accepted_(std::move(on_accepted)),
        watch_(reactor.get_poller(), acceptor_.native_handle()),
        event_(reactor.get_poller(), [this] { accept_connections(); }),
        retry_timer_(reactor.create_timer([this] { accept_connections(); })),
        handshake_timer_(reactor.create_timer([this] { start_handshakes(); })) {
    event_.set_ready();
  }

  std::string get_local_address() const override { return local_address_; }
  void exclude_peer_descriptors() override {
    descriptor_bound_ = get_descriptor_budget().client_socket_bound;
  }
  void set_handshake_handler(HandshakeHandler handler) override {
    handshake_handler_ = std::move(handler);
  }

 private:
  struct TlsHandshake {
    std::unique_ptr<SocketStream> stream;
    std::unique_ptr<Timer> timer;
    Callback<std::unique_ptr<Stream>> on_established;  // Null without a handshake handler.
    bool is_ready = false;  // The client has sent its first message, which awaits its turn.
  };

  void accept_connections() {
    // Further clients wait in the kernel, where they cannot evict a handshake that is ready.
    if (handshake_timer_->is_scheduled() && handshakes_.size() >= max_tls_handshake_count / 2) {
      return retry_timer_->schedule_after(Duration::zero());
    }
    const std::weak_ptr<bool> lifetime = lifetime_;
    for (size_t count = 0; count < max_accepts_per_iteration; ++count) {
      error_code error;
      tcp::endpoint remote;
      tcp::socket socket = acceptor_.accept(remote, error);
      if (error == boost::asio::error::would_block) {
        watch_.record_blocked(IoDirection::Read);
        break;
      }
      if (error == boost::asio::error::connection_aborted) continue;
      if (error) return retry_later(error);
      if (static_cast<size_t>(socket.native_handle()) >= descriptor_bound_) {
        log_failure("the remaining file descriptors are reserved; raise the limit of open files");
        continue;
      }
      is_failing_ = false;
      start_stream(prepare_socket(socket, remote));
      if (lifetime.expired()) return;
    }
    watch_.wait_until_ready(IoDirection::Read, event_);
  }

  // The socket stays readable while descriptors or memory are exhausted, so waiting would spin.
  void retry_later(const error_code& error) {
    log_failure(error.message());
    retry_timer_->schedule_after(accept_retry_delay);
  }

  void log_failure(std::string_view reason) {
    if (std::exchange(is_failing_, true)) return;
    log_warning("cannot accept a connection on {}: {}", local_address_, reason);
  }

  void start_stream(std::unique_ptr<DetachedSocket> socket) {
    if (!tls_) return on_accepted_(std::make_unique<SocketStream>(reactor_, std::move(socket)));

    socket->tls = tls_->create_server_session(socket->descriptor);
    if (handshakes_.size() == max_tls_handshake_count) handshakes_.pop_front();
    const auto handshake = handshakes_.emplace(handshakes_.end());
    if (handshake_handler_) handshake->on_established = handshake_handler_();
    handshake->timer = reactor_.create_timer([this, handshake] { handshakes_.erase(handshake); });
    handshake->timer->schedule_after(tls_handshake_timeout);
    handshake->stream = std::make_unique<SocketStream>(reactor_, std::move(socket));
    handshake->stream->wait_for_input([this, handshake](const absl::Status&) {
      handshake->is_ready = true;
      if (!handshake_timer_->is_scheduled()) handshake_timer_->schedule_after(Duration::zero());
    });
  }

  void start_handshakes() {
    const MonotonicTime end_time = reactor_.get_time() + max_handshake_time_per_iteration;
    for (auto next = handshakes_.begin(); next != handshakes_.end();) {
      const auto handshake = next++;
      if (!std::exchange(handshake->is_ready, false)) continue;
      // Clients that have given up must not use the time of their own later attempts.
      if (handshake->stream->has_remote_closed()) {
        handshakes_.erase(handshake);
        continue;
      }
      start_handshake(handshake);
      if (read_monotonic_clock() >= end_time) {
        return handshake_timer_->schedule_after(Duration::zero());
      }
    }
  }

  void start_handshake(std::list<TlsHandshake>::iterator handshake) {
    handshake->stream->perform_handshake([this, handshake](const absl::Status& status) {
      std::unique_ptr<Stream> stream = std::move(handshake->stream);
      auto on_established = std::move(handshake->on_established);
      handshakes_.erase(handshake);
      if (status.ok()) return (on_established ? on_established : on_accepted_)(std::move(stream));
      log_debug("handshake with {} failed: {}", stream->get_remote_address(), status.ToString());
    });
  }

  SystemReactor& reactor_;
  const TlsContext* tls_;
  tcp::acceptor acceptor_;
  const std::string local_address_;
  Callback<std::unique_ptr<Stream>> on_accepted_;
  HandshakeHandler handshake_handler_;
  DescriptorWatch watch_;
  IoEvent event_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<Timer> handshake_timer_;
  size_t descriptor_bound_ = get_descriptor_budget().peer_socket_bound;
  bool is_failing_ = false;
  std::list<TlsHandshake> handshakes_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

// What the outgoing connections of one reactor share.
struct ConnectContext {
  SystemReactor& reactor;
  boost::asio::io_context& io_context;
  const TlsContext* tls;
  HostResolver resolver{reactor};
  std::map<std::string, MonotonicTime> next_warning_times;  // By address.
};

// Owned by its timer's callback until it finishes.
class ConnectOperation : public std::enable_shared_from_this<ConnectOperation>,
                         public CallbackOwner {
 public:
  ConnectOperation(ConnectContext& context, std::string address,
                   Callback<absl::StatusOr<std::unique_ptr<Stream>>> on_connected)
      : context_(context),
        reactor_(context.reactor),
        address_(std::move(address)),
        on_connected_(std::move(on_connected)),
        socket_(context.io_context),
        event_(reactor_.get_poller(), [this] { handle_connect_result(); }) {
    reactor_.add_callback_owner(*this);
  }
  virtual ~ConnectOperation() = default;

  void discard_callbacks() override { const auto discarded = std::move(on_connected_); }

  void start(const HostAndPort& target, Duration timeout) {
    host_ = target.host;
    timer_ = reactor_.create_timer([self = shared_from_this()] { self->fail("timed out"); });
    timer_->schedule_after(timeout);

    error_code error;
    const auto numeric_host = boost::asio::ip::make_address(host_, error);
    if (!error) return connect_to({numeric_host}, target.port);
    context_.resolver.resolve_host(
        host_, [operation = weak_from_this(), port = target.port](const auto& addresses) {
          const auto self = operation.lock();
          if (!self || !self->on_connected_) return;
          if (!addresses.ok()) return self->fail(std::string(addresses.status().message()));
          self->connect_to(*addresses, port);
        });
  }

 private:
  void connect_to(const std::vector<boost::asio::ip::address>& addresses, uint16_t port) {
    for (const auto& address : addresses) endpoints_.emplace_back(address, port);
    error_ = boost::asio::error::not_found;
    connect_to_next_endpoint();
  }

  void connect_to_next_endpoint() {
    for (; !endpoints_.empty(); endpoints_.pop_front()) {
      const tcp::endpoint& remote = endpoints_.front();
      close_socket();
      if (socket_.open(remote.protocol(), error_) || socket_.non_blocking(true, error_)) continue;
      if (::connect(socket_.native_handle(), remote.data(), remote.size()) == 0 ||
          errno == EINPROGRESS) {
        watch_.emplace(reactor_.get_poller(), socket_.native_handle());
        return watch_->wait_until_ready(IoDirection::Write, event_);
      }
      error_.assign(errno, boost::system::system_category());
    }
    event_.set_ready();
  }

  void handle_connect_result() {
    if (endpoints_.empty()) return fail(error_.message());
    watch_.reset();
    int error_number = 0;
    socklen_t size_bytes = sizeof(error_number);
    getsockopt(socket_.native_handle(), SOL_SOCKET, SO_ERROR, &error_number, &size_bytes);
    if (error_number == 0) return start_stream(endpoints_.front());
    error_.assign(error_number, boost::system::system_category());
    endpoints_.pop_front();
    connect_to_next_endpoint();
  }

  void close_socket() {
    event_.unlink();
    watch_.reset();
    error_code ignored;
    socket_.close(ignored);
  }

  void start_stream(const tcp::endpoint& remote) {
    // A socket whose ephemeral port equals the unused target port connects to itself.
    error_code ignored;
    if (socket_.local_endpoint(ignored) == remote) {
      socket_.set_option(tcp::socket::linger(true, 0), ignored);
      return fail("Connection refused");
    }
    std::unique_ptr<DetachedSocket> socket = prepare_socket(socket_, remote);
    const TlsContext* tls = context_.tls;
    if (tls) socket->tls = tls->create_client_session(socket->descriptor, host_);
    stream_ = std::make_unique<SocketStream>(reactor_, std::move(socket));
    if (!tls) return finish(std::move(stream_));
    stream_->perform_handshake([this](const absl::Status& status) {
      if (absl::IsUnauthenticated(status)) log_rejected_certificate(status);
      if (!status.ok()) return fail(std::string(status.message()));
      finish(std::move(stream_));
    });
  }

  void log_rejected_certificate(const absl::Status& status) {
    MonotonicTime& next_warning_time = context_.next_warning_times[address_];
    if (reactor_.get_time() < next_warning_time) return;
    next_warning_time = reactor_.get_time() + certificate_warning_interval;
    log_warning("rejected the certificate of {}: {}", address_, std::string(status.message()));
  }

  void fail(const std::string& reason) {
    finish(absl::UnavailableError(fmt::format("cannot connect to {}: {}", address_, reason)));
  }

  void finish(absl::StatusOr<std::unique_ptr<Stream>> result) {
    const auto self = shared_from_this();
    timer_.reset();
    stream_.reset();
    close_socket();
    std::exchange(on_connected_, nullptr)(std::move(result));
  }

  ConnectContext& context_;
  SystemReactor& reactor_;
  const std::string address_;
  std::string host_;
  Callback<absl::StatusOr<std::unique_ptr<Stream>>> on_connected_;
  std::list<tcp::endpoint> endpoints_;  // The current one, and those that remain to be tried.
  error_code error_;                    // Of the last one that failed.
  tcp::socket socket_;
  std::optional<DescriptorWatch> watch_;
  IoEvent event_;
  std::unique_ptr<SocketStream> stream_;
  std::unique_ptr<Timer> timer_;
};

class SystemNetwork final : public Network {
 public:
  SystemNetwork(SystemReactor& reactor, const TlsContext* tls) : reactor_(reactor), tls_(tls) {}

  absl::StatusOr<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Stream>> on_accepted) override {
    ASSIGN_OR_RETURN(const HostAndPort local, parse_address(address));
    try {
      const auto endpoints =
          tcp::resolver(io_context_)
              .resolve(local.host, std::to_string(local.port), tcp::resolver::numeric_service);
      tcp::acceptor acceptor(io_context_, endpoints.begin()->endpoint(),
                             /*reuse_addr=*/true);
      acceptor.non_blocking(true);
      // Ends an incomplete handshake after 3 s instead of 63 s. The client may already have sent
      // a write, which must not arrive after a long partition.
      const int retransmission_count = 1;
      setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_SYNCNT, &retransmission_count,
                 sizeof(retransmission_count));
      return std::make_unique<SocketListener>(reactor_, tls_, std::move(acceptor),
                                              std::move(on_accepted));
    } catch (const boost::system::system_error& error) {
      return absl::UnavailableError(
          fmt::format("cannot listen on {}: {}", address, error.code().message()));
    }
  }

  void connect(const std::string& address, Duration timeout,
               Callback<absl::StatusOr<std::unique_ptr<Stream>>> on_connected) override {
    const absl::StatusOr<HostAndPort> target = parse_address(address);
    if (!target.ok()) {
      reactor_.post([status = target.status(), on_connected = std::move(on_connected)]() mutable {
        on_connected(status);
      });
      return;
    }
    std::make_shared<ConnectOperation>(connect_context_, address, std::move(on_connected))
        ->start(*target, timeout);
  }

  void transfer_stream(std::unique_ptr<Stream> stream, Reactor& target,
                       Callback<std::unique_ptr<Stream>> on_transferred) override {
    target.post([socket = static_cast<SocketStream&>(*stream).detach_socket(), &target,
                 on_transferred = std::move(on_transferred)]() mutable {
      on_transferred(
          std::make_unique<SocketStream>(static_cast<SystemReactor&>(target), std::move(socket)));
    });
  }

 private:
  SystemReactor& reactor_;
  const TlsContext* tls_;
  // Asio only opens and configures the sockets. The reactor waits for them, so this never runs.
  boost::asio::io_context io_context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  ConnectContext connect_context_{reactor_, io_context_, tls_};
};

}  // namespace

std::unique_ptr<Network> create_system_network(SystemReactor& reactor, const TlsContext* tls) {
  return std::make_unique<SystemNetwork>(reactor, tls);
}

}  // namespace hivegraph
