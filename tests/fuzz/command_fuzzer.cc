// The server's parser of RESP and inline commands.
#include <algorithm>

#include "base/status.h"
#include "client/resp.h"
#include "server/protocol/command_parser.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size_bytes) {
  using namespace hivegraph::server;
  const std::string_view input(data, size_bytes);
  ParsedCommand command;
  const ParseResult result = parse_command(input, command);
  if (result.outcome != ParseOutcome::Complete) {
    HIVEGRAPH_CHECK(result.size_bytes == 0 || result.size_bytes > size_bytes,
                    "an incomplete command fits in the input");
    return 0;
  }
  HIVEGRAPH_CHECK(result.size_bytes <= size_bytes, "consumed {} bytes", result.size_bytes);
  const std::vector<std::string> arguments(command.arguments.begin(), command.arguments.end());

  const ParseResult prefix = parse_command(input.substr(0, result.size_bytes - 1), command);
  HIVEGRAPH_CHECK(prefix.outcome == ParseOutcome::Incomplete, "a proper prefix is not incomplete");

  std::string encoded;
  hivegraph::client::append_command(arguments, encoded);
  HIVEGRAPH_CHECK(parse_command(encoded, command).size_bytes == encoded.size() &&
                      std::ranges::equal(arguments, command.arguments),
                  "the arguments changed in a round trip");
  return 0;
}
