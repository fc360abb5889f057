#include "cli/config_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

namespace hivegraph::cli {
namespace {

void add_option_values(const toml::node& value, CLI::Option& option) {
  if (const toml::array* elements = value.as_array()) {
    for (const toml::node& element : *elements) add_option_values(element, option);
  } else if (const auto text = value.value_exact<std::string>()) {
    option.add_result(*text);
  } else if (const auto number = value.value_exact<int64_t>()) {
    option.add_result(fmt::to_string(*number));
  } else if (const auto flag = value.value_exact<bool>()) {
    option.add_result(fmt::to_string(*flag));
  } else {
    throw CLI::ValidationError(option.get_name(), "expected a string, an integer or a Boolean");
  }
}

}  // namespace

absl::Status apply_config_file(const std::string& path, CLI::App& command) {
  const auto make_error = [&](const toml::source_region& source, std::string_view message) {
    return absl::InvalidArgumentError(fmt::format("{}:{}: {}", path, source.begin.line, message));
  };
  toml::table table;
  try {
    table = toml::parse_file(path);
  } catch (const toml::parse_error& error) {
    return make_error(error.source(), error.description());
  }
  for (const auto& [key, value] : table) {
    std::string name = fmt::format("--{}", key.str());
    std::ranges::replace(name, '_', '-');
    CLI::Option* option = command.get_option_no_throw(name);
    if (option == nullptr)
      return make_error(key.source(), fmt::format("unknown key '{}'", key.str()));
    if (!option->empty()) continue;
    try {
      add_option_values(value, *option);
      if (!option->empty()) option->run_callback();
    } catch (const CLI::Error& error) {
      return make_error(key.source(), error.what());
    }
  }
  return absl::OkStatus();
}

}  // namespace hivegraph::cli
