#pragma once

#include <atomic>
#include <mutex>
#include <string_view>

#include "runtime/runtime.h"
#include "server/users.h"

namespace hivegraph::server {

// Checks passwords without blocking a reactor. Thread-safe. It must live until the runtime stops.
class Authenticator {
 public:
  // Without users, authentication is disabled and every client has the role Admin.
  Authenticator(Runtime& runtime, UserMap users);

  bool is_enabled() const { return executor_ != nullptr; }

  // Neither enables nor disables authentication.
  void replace_users(UserMap users);
  // Returns None for an unknown user.
  Role get_role(std::string_view name);

  // Yields the user's role, None for wrong credentials, or ResourceExhausted if too many checks are
  // pending. `on_done` runs on `reactor`, possibly inside this call.
  void authenticate_user(std::string_view name, std::string_view password, Reactor& reactor,
                         Callback<absl::StatusOr<Role>> on_done);

 private:
  // Requires `mutex_`. The result for an unknown name matches no password.
  User get_user(std::string_view name) const;
  Role check_cached_password(std::string_view name, std::string_view password);
  Role check_stored_password(const std::string& name, std::string_view password);

  Executor* executor_ = nullptr;
  std::atomic<size_t> pending_check_count_ = 0;
  std::mutex mutex_;
  UserMap users_;
  // Verified passwords, hashed with one iteration, so that reconnecting clients do not queue.
  UserMap verified_users_;
};

}  // namespace hivegraph::server
