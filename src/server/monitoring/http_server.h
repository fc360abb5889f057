#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "runtime/network.h"
#include "runtime/task.h"

namespace hivegraph::server {

struct HttpRequest {
  std::string path;  // Without the query.
  std::string authorization;
};

struct HttpResponse {
  unsigned status_code = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// Answers one GET or HEAD request on each connection. It must live until the runtime has stopped.
class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(HttpRequest)>;

  HttpServer(Reactor& reactor, Handler handler);
  ~HttpServer();

  absl::Status listen(const std::string& address);

 private:
  struct Exchange;

  void accept_connection(std::unique_ptr<Stream> stream);
  void read_request(Exchange& exchange);
  void parse_request(Exchange& exchange);
  void send_response(uint64_t exchange_id, HttpResponse response);

  Reactor& reactor_;
  Handler handler_;
  std::unique_ptr<Listener> listener_;
  std::map<uint64_t, std::unique_ptr<Exchange>> exchanges_;  // By ID, and so oldest first.
  uint64_t last_exchange_id_ = 0;
};

}  // namespace hivegraph::server
