#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string_view>

#include "runtime/runtime.h"
#include "server/users.h"

namespace hivegraph::server {

// Checks passwords without blocking a reactor. User names take turns, and a repeated password is
// checked only once, so the clients of one user cannot delay those of another. All unknown names
// share one turn. Thread-safe. It must live until the runtime stops.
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
  struct PendingCheck {
    std::string name;
    std::string password;
    Reactor* reactor;
    Callback<absl::StatusOr<Role>> on_done;
  };

  // These two require `mutex_`. The user of an unknown name matches no password.
  User get_user(std::string_view name) const;
  std::optional<Role> find_cached_result(std::string_view name, std::string_view password) const;
  void run_next_check();

  Executor* executor_ = nullptr;
  std::mutex mutex_;
  UserMap users_;
  // The last correct and the last wrong password of each name, hashed with one iteration.
  UserMap verified_users_;
  UserMap rejected_users_;
  // By name, which is empty for an unknown one.
  std::map<std::string, std::deque<PendingCheck>, std::less<>> pending_checks_;
  std::deque<std::string> pending_names_;  // In the order of their turns.
};

}  // namespace hivegraph::server
