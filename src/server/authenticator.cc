#include "server/authenticator.h"

namespace hivegraph::server {
namespace {

constexpr size_t max_pending_check_count = 1024;  // For each queue.
constexpr size_t max_name_count = 1024;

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
  rejected_users_.clear();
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
  std::unique_lock lock(mutex_);
  if (const std::optional<Role> role = find_cached_result(name, password)) {
    lock.unlock();
    return on_done(*role);
  }
  const std::string queue_name(users_.contains(name) ? name : "");
  std::deque<PendingCheck>& checks = pending_checks_[queue_name];
  if (checks.size() >= max_pending_check_count) {
    lock.unlock();
    return on_done(absl::ResourceExhaustedError("too many pending password checks"));
  }
  if (checks.empty()) pending_names_.push_back(queue_name);
  checks.push_back({std::string(name), std::string(password), &reactor, std::move(on_done)});
  executor_->submit([this] { run_next_check(); });
}

std::optional<Role> Authenticator::find_cached_result(std::string_view name,
                                                      std::string_view password) const {
  for (const UserMap* users : {&verified_users_, &rejected_users_}) {
    const auto entry = users->find(name);
    if (entry != users->end() && verify_password(entry->second, password))
      return entry->second.role;
  }
  return std::nullopt;
}

void Authenticator::run_next_check() {
  std::unique_lock lock(mutex_);
  const std::string queue_name = std::move(pending_names_.front());
  pending_names_.pop_front();
  std::deque<PendingCheck>& checks = pending_checks_[queue_name];
  PendingCheck check = std::move(checks.front());
  checks.pop_front();
  const std::string& name = check.name;
  if (checks.empty()) {
    pending_checks_.erase(queue_name);
  } else {
    pending_names_.push_back(queue_name);
  }
  std::optional<Role> role = find_cached_result(name, check.password);
  while (!role) {
    const User user = get_user(name);
    lock.unlock();
    // An unknown name takes as long as a wrong password.
    const bool is_valid = verify_password(user, check.password);
    lock.lock();
    if (get_user(name) != user) continue;
    role = is_valid ? user.role : Role::None;
    if (rejected_users_.size() >= max_name_count) rejected_users_.clear();
    (is_valid ? verified_users_ : rejected_users_)[name] =
        create_user(*role, check.password, /*iteration_count=*/1);
  }
  check.reactor->post(
      [on_done = std::move(check.on_done), role = *role]() mutable { on_done(role); });
}

}  // namespace hivegraph::server
