#pragma once

#include <memory>
#include <utility>

namespace hivegraph {

// A member that lets its owner hand out callbacks that may outlive it. Not thread-safe.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a function that calls `function` only while this object exists.
  template <typename Function>
  auto guard_callback(Function function) const {
    return [token = std::weak_ptr(token_),
            function = std::move(function)](auto&&... arguments) mutable {
      if (!token.expired()) function(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<char> token_ = std::make_shared<char>();
};

}  // namespace hivegraph
