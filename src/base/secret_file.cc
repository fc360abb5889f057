#include "base/secret_file.h"

#include <fmt/core.h>

#include <cerrno>
#include <fstream>

namespace hivegraph {

absl::StatusOr<std::string> read_secret_file(std::string_view option_name,
                                             const std::string& path) {
  constexpr std::streamsize max_size_bytes = 4096;
  std::ifstream file(path, std::ios::binary);
  std::string secret(max_size_bytes + 1, '\0');
  file.read(secret.data(), max_size_bytes + 1);
  if (!file.is_open() || file.bad()) {
    return absl::ErrnoToStatus(errno, fmt::format("cannot read {} '{}'", option_name, path));
  }
  secret.resize(static_cast<size_t>(file.gcount()));
  secret.erase(secret.find_last_not_of("\r\n") + 1);
  if (secret.empty() || file.gcount() > max_size_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("{} '{}' must hold 1 to {} bytes", option_name, path, max_size_bytes));
  }
  return secret;
}

}  // namespace hivegraph
