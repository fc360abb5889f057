#include "server/users.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <vector>

#include "server/protocol/arguments.h"

namespace hivegraph::server {
namespace {

constexpr std::array<std::string_view, 4> role_names = {"none", "read", "write", "admin"};
constexpr std::string_view hash_scheme = "pbkdf2-sha256";
constexpr size_t hash_size_bytes = 32;
constexpr size_t salt_size_bytes = 16;

std::string hash_password(const User& user, std::string_view password) {
  std::string hash(hash_size_bytes, '\0');
  const int result = PKCS5_PBKDF2_HMAC(password.data(), password.size(),
                                       reinterpret_cast<const uint8_t*>(user.salt.data()),
                                       user.salt.size(), user.iteration_count, EVP_sha256(),
                                       hash.size(), reinterpret_cast<uint8_t*>(hash.data()));
  HIVEGRAPH_CHECK(result == 1, "PKCS5_PBKDF2_HMAC returned {}", result);
  return absl::BytesToHexString(hash);
}

absl::Status parse_user_line(const std::string& line, UserMap& users) {
  const std::vector<std::string> fields = absl::StrSplit(line, ':');
  User user;
  if (fields.size() != 6 || fields[2] != hash_scheme ||
      !absl::SimpleAtoi(fields[3], &user.iteration_count) || user.iteration_count < 1 ||
      fields[5].size() != 2 * hash_size_bytes) {
    return absl::InvalidArgumentError(fmt::format(
        "expected name:role:{}:iterations:salt:hash, as `hivegraph user add` writes", hash_scheme));
  }
  ASSIGN_OR_RETURN(user.role, parse_role(fields[1]));
  user.salt = fields[4];
  user.password_hash = fields[5];
  if (users.emplace(fields[0], user).second) return absl::OkStatus();
  return absl::InvalidArgumentError("duplicate user " + quote_argument(fields[0]));
}

absl::Status make_file_error(std::string_view operation, const std::string& path) {
  return absl::InvalidArgumentError(fmt::format("cannot {} --users-file {}: {}", operation, path,
                                                std::generic_category().message(errno)));
}

// Unlike FileSystem::write_file, this keeps the owner and mode, and never exposes the content.
absl::Status replace_private_file(const std::string& path, std::string_view content) {
  std::string temporary_path = path + ".XXXXXX";
  const int descriptor = mkstemp(temporary_path.data());
  if (descriptor < 0) return make_file_error("write", path);
  struct stat previous{};
  const bool is_written =
      (stat(path.c_str(), &previous) != 0 ||
       (fchown(descriptor, previous.st_uid, previous.st_gid) == 0 &&
        fchmod(descriptor, previous.st_mode) == 0)) &&
      write(descriptor, content.data(), content.size()) == std::ssize(content) &&
      fsync(descriptor) == 0 && rename(temporary_path.c_str(), path.c_str()) == 0;
  const absl::Status status = is_written ? absl::OkStatus() : make_file_error("write", path);
  close(descriptor);
  if (!is_written) unlink(temporary_path.c_str());
  return status;
}

}  // namespace

std::string_view get_role_name(Role role) { return role_names[static_cast<size_t>(role)]; }

absl::StatusOr<Role> parse_role(std::string_view name) {
  for (const Role role : {Role::Read, Role::Write, Role::Admin}) {
    if (name == get_role_name(role)) return role;
  }
  return absl::InvalidArgumentError("role must be read, write or admin, got " +
                                    quote_argument(name));
}

absl::StatusOr<UserMap> read_users_file(const std::string& path) {
  std::ifstream file(path);
  UserMap users;
  std::string line;
  for (size_t line_number = 1; std::getline(file, line); ++line_number) {
    absl::StripAsciiWhitespace(&line);
    if (line.empty() || line.starts_with('#')) continue;
    if (const absl::Status status = parse_user_line(line, users); !status.ok()) {
      return absl::InvalidArgumentError(
          fmt::format("{}:{}: {}", path, line_number, std::string(status.message())));
    }
  }
  if (!file.eof()) return make_file_error("read", path);
  return users;
}

absl::Status add_user(const std::string& path, const std::string& name, Role role,
                      std::string_view password) {
  RETURN_IF_ERROR(validate_identifier("user name", name));
  if (password.size() > max_password_size_bytes) {
    return absl::InvalidArgumentError(fmt::format("password must be at most {} bytes, got {}",
                                                  max_password_size_bytes, password.size()));
  }
  // The directory holds the lock, because the file is replaced and need not exist.
  const int directory = open(std::filesystem::absolute(path).parent_path().c_str(),
                             O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (directory < 0) return make_file_error("write", path);
  const absl::Cleanup close_directory = [directory] { close(directory); };
  if (flock(directory, LOCK_EX) != 0) return make_file_error("lock", path);
  UserMap users;
  if (std::filesystem::exists(path)) {
    ASSIGN_OR_RETURN(users, read_users_file(path));
  }
  users[name] = create_user(role, password, User().iteration_count);
  std::string content;
  for (const auto& [user_name, user] : users) {
    content += fmt::format("{}:{}:{}:{}:{}:{}\n", user_name, get_role_name(user.role), hash_scheme,
                           user.iteration_count, user.salt, user.password_hash);
  }
  RETURN_IF_ERROR(replace_private_file(path, content));
  return fsync(directory) == 0 ? absl::OkStatus() : make_file_error("sync", path);
}

User create_user(Role role, std::string_view password, int iteration_count) {
  std::string salt(salt_size_bytes, '\0');
  const int result = RAND_bytes(reinterpret_cast<uint8_t*>(salt.data()), salt.size());
  HIVEGRAPH_CHECK(result == 1, "RAND_bytes returned {}", result);
  User user{role, iteration_count, absl::BytesToHexString(salt)};
  user.password_hash = hash_password(user, password);
  return user;
}

bool verify_password(const User& user, std::string_view password) {
  const std::string hash = hash_password(user, password);
  return hash.size() == user.password_hash.size() &&
         CRYPTO_memcmp(hash.data(), user.password_hash.data(), hash.size()) == 0;
}

}  // namespace hivegraph::server
