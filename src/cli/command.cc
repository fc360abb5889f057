#include "cli/command.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>
#include <stdexcept>
#include <utility>

#include "base/secret_file.h"
#include "bulk/loading/bulk_loader.h"
#include "server/host.h"

namespace hivegraph::cli {
namespace {

void throw_if_error(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
}

// Returns an error message, or an empty string.
std::string validate_local_path(const std::string& path) {
  // A URL, HOST:/PATH, REMOTE:BUCKET/PATH, USER@HOST:PATH or a Windows drive.
  static const std::regex remote_prefix(
      R"(^([^/]{0,255}:[^/]{0,255}/|[^/:]{1,255}@[^/]{1,255}:|[^/]{1,255}:$|[A-Za-z]:\\))");
  std::string_view meaning;
  if (path == "-") {
    meaning = "a stream";
  } else if (path == "~" || path.starts_with("~/")) {
    meaning = "a home directory that no shell has expanded";
  } else if (std::regex_search(path, remote_prefix)) {
    meaning = "a URL or a remote path";
  } else {
    return "";
  }
  return fmt::format(
      "must be a local path, but '{0}' is {1}; for a local one of that name, pass ./{0}", path,
      meaning);
}

}  // namespace

CLI::Validator require_local_path() { return {validate_local_path, ""}; }

CLI::Validator require_local_file() {
  return {[](const std::string& path) { return path == "-" ? "" : validate_local_path(path); }, ""};
}

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<absl::Status()> run) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.callback([run = std::move(run)] { throw_if_error(run()); });
  return command;
}

// CLI11's own conversion takes an empty value for none, and a leading zero for octal.
CLI::Option* add_time_option(CLI::App& command, const std::string& name,
                             std::optional<uint64_t>& time_ms, const std::string& description) {
  const auto set_time = [name, &time_ms](const std::string& text) {
    if (absl::SimpleAtoi(text, &time_ms.emplace())) return;
    throw CLI::ValidationError(name, fmt::format("must be Unix milliseconds, got '{}'", text));
  };
  return command.add_option_function<std::string>(name, set_time, description)->type_name("MS");
}

CLI::Option* add_partition_option(CLI::App& command, bulk::Partition& partition) {
  const auto parse_partition = [&partition](const std::string& text) {
    constexpr size_t max_count = 4096;
    const size_t slash = text.find('/');
    if (slash != std::string::npos && absl::SimpleAtoi(text.substr(0, slash), &partition.index) &&
        absl::SimpleAtoi(text.substr(slash + 1), &partition.count) &&
        partition.index < partition.count && partition.count <= max_count) {
      return;
    }
    throw CLI::ValidationError(
        "--partition",
        fmt::format("must be I/N with I in [0, N) and N at most {}, got '{}'", max_count, text));
  };
  return command
      .add_option_function<std::string>(
          "--partition", parse_partition,
          "One of N processes that together do the whole job; I counts from 0")
      ->type_name("I/N");
}

CLI::Option* add_bulk_memory_option(CLI::App& command, bulk::BulkResources& resources) {
  resources.cpu_count = server::get_usable_cpu_count();
  resources.memory_bytes =
      std::max<uint64_t>(server::get_usable_memory_bytes() / 4, bulk::min_bulk_memory_bytes);
  return command
      .add_option_function<uint64_t>(
          "--memory-mib",
          [&resources](uint64_t size_mib) { resources.memory_bytes = size_mib * mebibyte; },
          "Memory of a bulk load, which uses TMPDIR for the rest. Default: a quarter of the "
          "machine's")
      ->check(CLI::Range(bulk::min_bulk_memory_bytes / mebibyte, uint64_t{1} << 24));
}

void add_connection_options(CLI::App& command, client::ClientOptions& options) {
  const auto read_password = [&options](const std::string& path) {
    const absl::StatusOr<std::string> password = read_secret_file("--password-file", path);
    throw_if_error(password.status());
    options.password = *password;
  };
  const auto add_file_option = [&](const char* name, std::string& path, const char* description) {
    return command.add_option(name, path, description)->check(CLI::ExistingFile);
  };

  // Several subcommands can share `options`.
  command.preparse_callback([&options, name = command.get_name()](size_t) { options.name = name; });
  auto* address = command.add_option("--address", options.addresses, "Client ports of any nodes");
  address->delimiter(',')->allow_extra_args(false)->type_name("HOST:PORT[,...]");
  address->default_str(options.addresses.front());
  auto* user = command.add_option("--user", options.user, "User to authenticate as");
  auto* password = command.add_option_function<std::string>("--password-file", read_password,
                                                            "File that holds the user's password");
  user->needs(password);
  password->needs(user);
  client::TlsOptions& tls = options.tls;
  auto* enabled = command.add_flag("--tls", tls.enabled, "Use TLS; implied by --tls-ca");
  auto* authority = add_file_option("--tls-ca", tls.ca_file, "Certificate authority (PEM)");
  auto* certificate = add_file_option("--tls-cert", tls.certificate_file, "Client certificate");
  auto* key = add_file_option("--tls-key", tls.key_file, "Private key of --tls-cert");
  certificate->needs(key);
  key->needs(certificate);
  for (CLI::Option* option : {address, user, password, enabled, authority, certificate, key}) {
    option->group("Connection");
  }
}

}  // namespace hivegraph::cli
