#include "server/monitoring/http_server.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/write.hpp>
#include <sstream>

namespace hivegraph::server {
namespace {

namespace http = boost::beast::http;

constexpr size_t max_header_size_bytes = 16 * kibibyte;
constexpr size_t max_exchange_count = 128;
constexpr Duration exchange_timeout = 15s;

std::string format_response_header(const HttpResponse& response) {
  http::response_header<> header;
  header.result(response.status_code);
  header.set(http::field::content_type, response.content_type);
  header.set(http::field::content_length, std::to_string(response.body.size()));
  header.set(http::field::connection, "close");
  header.set(http::field::cache_control, "no-store");
  header.set("X-Content-Type-Options", "nosniff");
  header.set("Content-Security-Policy",
             "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; "
             "img-src data:; connect-src 'self'; frame-ancestors 'none'");
  if (header.result() == http::status::unauthorized) {
    header.set(http::field::www_authenticate, R"(Basic realm="Hivegraph", charset="UTF-8")");
  }
  std::ostringstream text;
  text << header;
  return text.str();
}

}  // namespace

struct HttpServer::Exchange {
  uint64_t id = 0;
  std::array<char, max_header_size_bytes> input;
  size_t input_size_bytes = 0;
  bool omits_body = false;
  std::string output;
  std::unique_ptr<Timer> timer;
  std::unique_ptr<Stream> stream;
};

HttpServer::HttpServer(Reactor& reactor, Handler handler)
    : reactor_(reactor), handler_(std::move(handler)) {}

HttpServer::~HttpServer() = default;

absl::Status HttpServer::listen(const std::string& address) {
  ASSIGN_OR_RETURN(listener_, reactor_.get_network().listen(
                                  address, std::bind_front(&HttpServer::accept_connection, this)));
  listener_->exclude_peer_descriptors();
  return absl::OkStatus();
}

void HttpServer::accept_connection(std::unique_ptr<Stream> stream) {
  // Dropping the oldest keeps idle connections from locking out the probes.
  if (exchanges_.size() == max_exchange_count) exchanges_.erase(exchanges_.begin());
  const uint64_t id = ++last_exchange_id_;
  Exchange& exchange = *(exchanges_[id] = std::make_unique<Exchange>());
  exchange.id = id;
  exchange.stream = std::move(stream);
  exchange.timer = reactor_.create_timer([this, id] { exchanges_.extract(id); });
  exchange.timer->schedule_after(exchange_timeout);
  read_request(exchange);
}

void HttpServer::read_request(Exchange& exchange) {
  const auto on_read = [this, &exchange](absl::StatusOr<size_t> size_bytes) {
    if (!size_bytes.ok()) {
      exchanges_.extract(exchange.id);
      return;
    }
    exchange.input_size_bytes += *size_bytes;
    parse_request(exchange);
  };
  exchange.stream->read_some(std::span(exchange.input).subspan(exchange.input_size_bytes), on_read);
}

void HttpServer::parse_request(Exchange& exchange) {
  http::request_parser<http::empty_body> parser;
  parser.header_limit(max_header_size_bytes);
  boost::system::error_code error;
  parser.put(boost::asio::buffer(exchange.input.data(), exchange.input_size_bytes), error);
  if (error == http::error::need_more && exchange.input_size_bytes < max_header_size_bytes) {
    return read_request(exchange);
  }
  if (error) return send_response(exchange.id, {400, "bad request: " + error.message() + "\n"});
  const auto& message = parser.get();
  exchange.omits_body = message.method() == http::verb::head;
  if (message.method() != http::verb::get && !exchange.omits_body) {
    return send_response(exchange.id, {405, "the method must be GET or HEAD\n"});
  }
  const std::string target(message.target());
  spawn_task(handler_({target.substr(0, target.find('?')), message[http::field::authorization]}),
             std::bind_front(&HttpServer::send_response, this, exchange.id));
}

void HttpServer::send_response(uint64_t exchange_id, HttpResponse response) {
  const auto entry = exchanges_.find(exchange_id);
  if (entry == exchanges_.end()) return;
  Exchange& exchange = *entry->second;
  exchange.output = format_response_header(response) + (exchange.omits_body ? "" : response.body);
  exchange.stream->write_all(
      exchange.output, [this, exchange_id](absl::Status) { exchanges_.extract(exchange_id); });
}

}  // namespace hivegraph::server
