// Converts the syntax of a command, as the manual writes it, to the tree that COMMAND DOCS returns.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace hivegraph::server {

struct SyntaxNode {
  std::string_view type;  // Redis's name: string, pure-token, oneof or block.
  std::string_view text;  // The name of a string, the keyword of a token, or else the type.
  bool is_optional = false;
  bool is_repeated = false;
  std::vector<SyntaxNode> children;
};

// Words are separated by spaces. A word in upper case is a keyword, `A|B` is one of those keywords,
// and `name...` or `[part]...` repeats. Brackets enclose an optional part, and ` | ` separates its
// alternatives or those of the whole syntax. The result refers to `syntax`.
std::vector<SyntaxNode> parse_syntax(std::string_view syntax);

}  // namespace hivegraph::server
