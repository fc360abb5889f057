#include "bulk/edge_list/unsupported_formats.h"

#include <fmt/format.h>

#include <array>

namespace hivegraph::bulk {
namespace {

struct Signature {
  std::string_view bytes;
  std::string_view format_name;
  std::string_view conversion;
  size_t offset = 0;
};

// Earlier versions of jq round integers above 2^53.
constexpr std::string_view json_array_conversion =
    "jq -r '.[] | [.source, .target] | @csv' FILE (jq 1.7 or later)";
constexpr std::string_view pajek_conversion = "NetworkX's write_edgelist(read_pajek(FILE), OUTPUT)";

constexpr auto signatures = std::to_array<Signature>({
    {"PAR1", "Parquet", "duckdb -csv -c \"FROM read_parquet('FILE')\""},
    {"\xFD\x37zXZ", "xz", "xz -dc FILE"},
    {"BZh", "bzip2", "bzip2 -dc FILE"},
    {"\x28\xB5\x2F\xFD", "Zstandard", "zstd -dc FILE"},
    {"PK\x03\x04", "a ZIP archive or a workbook", "unzip -p FILE, or save the workbook as CSV"},
    {{"ustar\0", 6}, "a tar archive", "tar -xOf FILE MEMBER", 257},
    {{"ustar  \0", 8}, "a tar archive", "tar -xOf FILE MEMBER", 257},
    {"*Vertices", "a Pajek network", pajek_conversion},
    {"*vertices", "a Pajek network", pajek_conversion},
    {"{", "JSON or JSON Lines", "jq -r '[.source, .target] | @csv' FILE (jq 1.7 or later)"},
    {"[{", "JSON", json_array_conversion},
    {"[\n", "JSON", json_array_conversion},
    {"[\r", "JSON", json_array_conversion},
});

}  // namespace

std::optional<std::string> describe_unsupported_format(std::string_view prefix) {
  for (const Signature& signature : signatures) {
    if (prefix.size() > signature.offset &&
        prefix.substr(signature.offset).starts_with(signature.bytes)) {
      return fmt::format("expected delimited text or gzip, got {}; convert it with: {}",
                         signature.format_name, signature.conversion);
    }
  }
  if (prefix.substr(0, 64).find('\0') == std::string_view::npos) return std::nullopt;
  return "expected UTF-8 text or gzip, got UTF-16 or binary data; save the file as CSV in UTF-8";
}

}  // namespace hivegraph::bulk
