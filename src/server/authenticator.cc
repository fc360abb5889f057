#include "server/authenticator.h"

namespace hivegraph::server {
namespace {

constexpr size_t max_pending_check_count = 1024;

}  // namespace

Authenticator::Authenticator(Runtime& runtime, UserMap users) : users_(std::move(users)) {
  if (is_enabled()) {
    executor_ = &runtime.create_executor("auth", 1, Runtime::JobPriority::Foreground);
  }
}

void Authenticator::authenticate_user(std::string_view name, std::string_view password,
                                      Reactor& reactor, Callback<absl::StatusOr<Role>> on_done) {
  if (!is_enabled()) return on_done(Role::Admin);
  if (std::max(name.size(), password.size()) > max_password_size_bytes) return on_done(Role::None);
  if (const Role role = check_cached_password(name, password); role != Role::None) {
    return on_done(role);
  }
  if (pending_check_count_ >= max_pending_check_count) {
    return on_done(absl::ResourceExhaustedError("too many pending password checks"));
  }
  ++pending_check_count_;
  executor_->submit(
      [this, name = std::string(name), password = std::string(password)] {
        --pending_check_count_;
        const Role role = check_cached_password(name, password);
        return role != Role::None ? role : check_stored_password(name, password);
      },
      reactor, std::move(on_done));
}

Role Authenticator::check_cached_password(std::string_view name, std::string_view password) {
  const std::scoped_lock lock(mutex_);
  const auto entry = verified_users_.find(name);
  const bool is_valid = entry != verified_users_.end() && verify_password(entry->second, password);
  return is_valid ? entry->second.role : Role::None;
}

Role Authenticator::check_stored_password(const std::string& name, std::string_view password) {
  // An unknown name takes as long as a wrong password.
  const User user = users_.contains(name) ? users_.at(name) : User();
  if (!verify_password(user, password)) return Role::None;
  const std::scoped_lock lock(mutex_);
  verified_users_[name] = create_user(user.role, password, /*iteration_count=*/1);
  return user.role;
}

}  // namespace hivegraph::server
