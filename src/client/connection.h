// One blocking RESP connection over TCP or TLS.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "hivegraph/client.h"

namespace hivegraph::client {

// Not thread-safe. Functions throw Error, with ErrorCode::Unreachable for I/O errors and timeouts;
// the connection must then be destroyed.
class Connection {
 public:
  virtual ~Connection() = default;

  // Returns false if the node is known to have closed the connection. Does not block.
  virtual bool is_open() = 0;

  // Starts to send `requests`. Sending continues during receive_reply(), so that a long pipeline
  // cannot deadlock. Every reply to the previous requests must have been received.
  virtual void send_requests(std::string requests) = 0;

  // Returns false if no byte of the next reply arrives in time. The connection stays usable.
  virtual bool wait_for_input(std::chrono::milliseconds timeout) = 0;

  virtual Reply receive_reply(std::chrono::milliseconds timeout) = 0;
};

std::unique_ptr<Connection> open_connection(const std::string& address,
                                            const ClientOptions& options);

}  // namespace hivegraph::client
