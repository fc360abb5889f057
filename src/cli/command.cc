#include "cli/command.h"

#include <stdexcept>
#include <utility>

#include "base/secret_file.h"

namespace hivegraph::cli {
namespace {

void throw_if_error(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
}

}  // namespace

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::function<absl::Status()> run) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.callback([run = std::move(run)] { throw_if_error(run()); });
  return command;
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
