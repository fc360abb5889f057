#pragma once

#include <memory>
#include <vector>

#include "server/frontend/request.h"

namespace hivegraph::server {

// Reuses the Request objects of one reactor.
class RequestPool {
 public:
  std::unique_ptr<Request> acquire_request() {
    if (requests_.empty()) return std::make_unique<Request>();
    std::unique_ptr<Request> request = std::move(requests_.back());
    requests_.pop_back();
    prefetch_free_object(requests_);
    return request;
  }

  void release_request(std::unique_ptr<Request> request) {
    if (requests_.size() < max_request_count) requests_.push_back(std::move(request));
  }

 private:
  static constexpr size_t max_request_count = 4096;

  std::vector<std::unique_ptr<Request>> requests_;
};

}  // namespace hivegraph::server
