#include "server/authenticator.h"

namespace hivegraph::server {
namespace {

constexpr size_t max_pending_check_count = 1024;

}  // namespace

Authenticator::Authenticator(Runtime& runtime, UserMap users) : users_(std::move(users)) {
  if (!users_.empty()) {
    executor_ = &runtime.create_executor("auth", 1, Runtime::JobPriority::Foreground);
  }
}

void Authenticator::replace_users(UserMap users) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, previous_user] : std::exchange(users_, std::move(users))) {
    if (get_user(name) != previous_user) verified_users_.erase(name);
  }
}

Role Authenticator::get_role(std::string_view name) {
  if (!is_enabled()) return Role::Admin;
  const std::scoped_lock lock(mutex_);
  return get_user(name).role;
}

User Authenticator::get_user(std::string_view name) const {
  const auto entry = users_.find(name);
  return entry != users_.end() ? entry->second : User();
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
  std::unique_lock lock(mutex_);
  const User user = get_user(name);
  lock.unlock();
  // An unknown name takes as long as a wrong password.
  if (!verify_password(user, password)) return Role::None;
  lock.lock();
  if (get_user(name) != user) return Role::None;
  verified_users_[name] = create_user(user.role, password, /*iteration_count=*/1);
  return user.role;
}

}  // namespace hivegraph::server
