#include "server/commands/command_syntax.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace hivegraph::server {
namespace {

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

SyntaxNode group_nodes(std::string_view type, std::vector<SyntaxNode> nodes) {
  if (nodes.size() == 1) return std::move(nodes.front());
  return {.type = type, .text = type, .children = std::move(nodes)};
}

SyntaxNode parse_word(std::string_view& text) {
  std::vector<SyntaxNode> choices;
  do {
    const std::string_view word = text.substr(0, text.find_first_of(" |]."));
    const bool is_keyword = absl::ascii_isupper(word.at(0));
    text.remove_prefix(word.size());
    choices.push_back({.type = is_keyword ? "pure-token" : "string",
                       .text = word,
                       .is_repeated = consume_prefix(text, "...")});
  } while (consume_prefix(text, "|"));
  return group_nodes("oneof", std::move(choices));
}

// Consumes `text` up to its end or an unmatched closing bracket.
SyntaxNode parse_alternatives(std::string_view& text) {
  std::vector<SyntaxNode> alternatives;
  do {
    std::vector<SyntaxNode> sequence;
    do {
      if (consume_prefix(text, "[")) {
        sequence.push_back(parse_alternatives(text));
        sequence.back().is_optional = consume_prefix(text, "]");
        sequence.back().is_repeated |= consume_prefix(text, "...");
      } else {
        sequence.push_back(parse_word(text));
      }
    } while (!text.starts_with(" | ") && consume_prefix(text, " "));
    alternatives.push_back(group_nodes("block", std::move(sequence)));
  } while (consume_prefix(text, " | "));
  return group_nodes("oneof", std::move(alternatives));
}

}  // namespace

std::vector<SyntaxNode> parse_syntax(std::string_view syntax) {
  if (syntax.empty()) return {};
  SyntaxNode root = parse_alternatives(syntax);
  if (root.type == "block" && !root.is_optional) return std::move(root.children);
  return {std::move(root)};
}

}  // namespace hivegraph::server
