#include "legacy/cache_hints.h"

#include "graph/layout/keys.h"

namespace hivegraph::graph::legacy {

storage::KeyGroup get_key_group(std::string_view key) {
  if (key.size() != section_key_size_bytes || key.front() != key_space_prefix) return 0;
  constexpr size_t type_group_count = (storage::key_group_count - 1) / 2;
  const size_t type_group = static_cast<uint8_t>(key[key.size() - 2]) % type_group_count;
  const bool is_reverse = static_cast<SectionKind>(key.back()) == SectionKind::Reverse;
  return (2 * type_group) + (is_reverse ? 2 : 1);
}

std::optional<std::string> skip_rarely_read_keys(std::string_view key) {
  if (key.size() <= section_key_size_bytes || key.front() != key_space_prefix) return std::nullopt;
  std::string section_end(key.substr(0, section_key_size_bytes));
  section_end.resize(properties_key_size_bytes + 1, '\xff');
  return section_end;
}

}  // namespace hivegraph::graph::legacy
