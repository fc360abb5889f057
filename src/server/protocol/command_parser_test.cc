#include "server/protocol/command_parser.h"

#include <gmock/gmock.h>

#include <random>

namespace hivegraph::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view array_command = "*3\r\n$4\r\nECHO\r\n$0\r\n\r\n$4\r\na\r\nb\r\n";

TEST(CommandParserTest, ConsumesOnlyTheFirstCommand) {
  const std::string input = std::string(array_command) + "PING\r\n";
  ParsedCommand command;
  EXPECT_EQ(parse_command(input, command).size_bytes, array_command.size());
  EXPECT_THAT(command.arguments, ElementsAre("ECHO", "", "a\r\nb"));
}

TEST(CommandParserTest, ReportsEveryProperPrefixAsIncomplete) {
  ParsedCommand command;
  for (size_t size = 0; size < array_command.size(); ++size) {
    EXPECT_EQ(parse_command(array_command.substr(0, size), command).outcome,
              ParseOutcome::Incomplete);
  }
}

TEST(CommandSkipperTest, SkipsExactlyOneCommandWhereverItsInputIsDivided) {
  for (const std::string_view skipped : {array_command, std::string_view("ECHO a\r\n")}) {
    const std::string input = std::string(skipped) + "PING\r\n";
    for (size_t size = 0; size < skipped.size(); ++size) {
      CommandSkipper skipper;
      ParsedCommand command;
      const ParseResult first = skipper.skip_input(input.substr(0, size), command);
      const ParseResult second = skipper.skip_input(input.substr(first.size_bytes), command);
      EXPECT_EQ(first.outcome, ParseOutcome::Incomplete);
      EXPECT_EQ(second.outcome, ParseOutcome::Complete);
      EXPECT_EQ(first.size_bytes + second.size_bytes, skipped.size());
    }
  }
}

TEST(CommandSkipperTest, RejectsMalformedInput) {
  ParsedCommand command;
  for (const std::string_view input : {"*x\r\n", "*1\r\n:1\r\n", "*1\r\n$1\r\nabc"}) {
    EXPECT_EQ(CommandSkipper().skip_input(input, command).outcome, ParseOutcome::Malformed);
  }
}

TEST(CommandParserTest, UnquotesInlineArguments) {
  ParsedCommand command;
  parse_command(R"(  put "a b\n\x41\"" 'it\'s\n' "" x)"
                "\r\n",
                command);
  EXPECT_THAT(command.arguments, ElementsAre("put", "a b\nA\"", "it's\\n", "", "x"));
  EXPECT_EQ(parse_command("\r\n", command).size_bytes, 2);
  EXPECT_THAT(command.arguments, ElementsAre());
}

TEST(CommandParserTest, NamesTheCauseOfMalformedInput) {
  const std::pair<std::string, std::string> cases[] = {
      {"*-1\r\n", "got '*-1'"},
      {"*1\r\n:5\r\n", "expected '$'"},
      {"*1\r\n$\r\n", "expected '$'"},
      {"*1\r\n$1\r\nabc", "CRLF after argument 0"},
      {"*1\r\n$18446744073709551617\r\n", "expected '$'"},
      {"*1\r\n$3000000\r\n", "3000000 bytes"},
      {"*99999\r\n", "got 99999"},
      {"echo \"a\n", "unbalanced quotes"},
      {"echo 'a'b\n", "unbalanced quotes"},
      {std::string(max_inline_command_size_bytes, 'a'), "inline command exceeds"}};
  for (const auto& [input, expected_error] : cases) {
    ParsedCommand command;
    EXPECT_EQ(parse_command(input, command).outcome, ParseOutcome::Malformed) << expected_error;
    EXPECT_THAT(command.error, HasSubstr(expected_error));
  }
}

TEST(CommandParserTest, DependsOnlyOnConsumedBytesWhenInputIsMutated) {
  std::mt19937 random(1);
  constexpr std::string_view alphabet = "*$\r\n019\"'\\x ";
  for (int iteration = 0; iteration < 50'000; ++iteration) {
    std::string input(array_command);
    for (size_t count = 1 + (random() % 4); count > 0; --count) {
      input[random() % input.size()] = alphabet[random() % alphabet.size()];
    }
    ParsedCommand expected;
    const ParseResult result = parse_command(input, expected);
    const bool is_complete = result.outcome == ParseOutcome::Complete;
    ASSERT_EQ(result.size_bytes != 0 && result.size_bytes <= input.size(), is_complete);
    if (!is_complete) continue;
    const std::string prefix = input.substr(0, result.size_bytes);
    ParsedCommand actual;
    ASSERT_EQ(parse_command(prefix, actual).size_bytes, result.size_bytes);
    ASSERT_EQ(actual.arguments, expected.arguments);
  }
}

}  // namespace
}  // namespace hivegraph::server
