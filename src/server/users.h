// The users file: one line `name:role:pbkdf2-sha256:iterations:salt:hash` for each user.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/status.h"

namespace hivegraph::server {

// Each role includes those before it. None is that of a client that has not authenticated.
enum class Role : uint8_t { None, Read, Write, Admin };

std::string_view get_role_name(Role role);
absl::StatusOr<Role> parse_role(std::string_view name);

inline constexpr size_t max_password_size_bytes = 4096;

struct User {
  Role role = Role::None;
  int iteration_count = 100'000;
  std::string salt;
  std::string password_hash;  // Hexadecimal.

  bool operator==(const User&) const = default;
};

using UserMap = std::map<std::string, User, std::less<>>;

// Errors name the file and the line.
absl::StatusOr<UserMap> read_users_file(const std::string& path);

// Adds or replaces a user, atomically and durably. Concurrent calls are serialized, also across
// processes. A new file is accessible to its owner only.
absl::Status add_user(const std::string& path, const std::string& name, Role role,
                      std::string_view password);

// Hashes `password` with a random salt.
User create_user(Role role, std::string_view password, int iteration_count);

// Takes time in proportion to the user's iteration count: tens of milliseconds by default.
bool verify_password(const User& user, std::string_view password);

}  // namespace hivegraph::server
