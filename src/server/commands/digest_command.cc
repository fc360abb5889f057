// EDGE.DIGEST, by which `verify` reads the graph in the order of its keys.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "graph/digest.h"
#include "server/commands/commands.h"
#include "server/commands/edge_arguments.h"
#include "server/services.h"

namespace hivegraph::server {
namespace {

constexpr size_t summary_reply_bytes = 128 * kibibyte;
// A copy is in the shard's reply, in the decoded page and in this command's reply.
constexpr size_t copies_reply_bytes = 3 * graph::max_digest_copy_count * sizeof(graph::EdgeCopy);

graph::HashInterval read_hash_interval(ArgumentReader& arguments) {
  const uint64_t index = arguments.read_integer("index", 0, UINT32_MAX - 1);
  const uint64_t count = arguments.read_integer("count", index + 1, UINT32_MAX);
  if (!arguments.ok()) return {};
  return {graph::get_partition_start(index, count),
          graph::get_partition_start(index + 1, count) - 1};
}

// A cursor is 0, or in hexadecimal a key whose prefix is replaced by `follows_index`.
std::string format_cursor(const std::optional<graph::DigestCursor>& cursor) {
  if (!cursor) return "0";
  return absl::BytesToHexString(static_cast<char>(cursor->follows_index) + cursor->key.substr(1));
}

std::optional<graph::DigestCursor> parse_cursor(std::string_view text, graph::HashInterval hashes) {
  if (text == "0") {
    return graph::DigestCursor{std::string(graph::Section(hashes.first, {}, {}).get_start_key())};
  }
  if (text.empty() || text.size() % 2 != 0 || text.size() > 2 * graph::position_key_size_bytes ||
      !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  graph::DigestCursor cursor{absl::HexStringToBytes(std::string(text))};
  cursor.follows_index = std::exchange(cursor.key.front(), graph::key_space_prefix) != 0;
  if (!hashes.contains(graph::Section::from_key(cursor.key).get_vertex_hash())) return std::nullopt;
  return cursor;
}

template <typename T>
void write_packed(ReplyWriter& writer, const std::vector<T>& elements) {
  ByteBuffer bytes;
  for (const T& element : elements) {
    std::apply([&](const auto&... fields) { (bytes.append_value(fields), ...); },
               graph::tie_digest_fields(element));
  }
  writer.write_bulk_string(bytes.view());
}

void write_page(ReplyWriter& writer, const graph::DigestPage& page) {
  writer.write_array_header(6);
  writer.write_bulk_string(format_cursor(page.next_cursor));
  writer.write_bulk_string(page.sums);
  write_packed(writer, page.totals);
  write_packed(writer, page.unconfirmed_parts);
  write_packed(writer, page.copies);
  write_packed(writer, page.closed_types);
}

}  // namespace

void read_digest(Request& request, ArgumentReader& arguments) {
  const std::string_view cursor_text = arguments.read_string("cursor");
  graph::DigestRequest digest;
  graph::HashInterval hashes;
  while (!arguments.empty() && arguments.ok()) {
    if (arguments.consume_keyword("PARTITION")) {
      hashes = read_hash_interval(arguments);
    } else if (arguments.consume_keyword("OWNER")) {
      digest.owned_hashes = read_hash_interval(arguments);
    } else if (arguments.consume_keyword("LIMIT")) {
      digest.row_limit = arguments.read_integer("LIMIT", 1, graph::max_digest_row_count);
    } else if (arguments.consume_keyword("COPIES")) {
      const std::string_view bitmap = arguments.read_string("bitmap");
      if (bitmap.size() == graph::digest_bucket_count / 8) {
        digest.suspect_buckets = bitmap;
      } else {
        arguments.set_error(fmt::format("bitmap must have {} bytes, got {}",
                                        graph::digest_bucket_count / 8, bitmap.size()));
      }
    } else {
      arguments.reject_option();
    }
  }
  const std::optional<graph::DigestCursor> cursor = parse_cursor(cursor_text, hashes);
  if (!cursor && arguments.ok()) {
    arguments.set_error("cursor must be 0 or a result of EDGE.DIGEST for this PARTITION, got " +
                        quote_argument(cursor_text));
  }
  if (!cursor || !arguments.ok() || !require_cluster(request)) return;
  digest.cursor = *cursor;
  digest.last_hash = hashes.last;
  const size_t reply_bytes =
      digest.suspect_buckets.empty() ? summary_reply_bytes : copies_reply_bytes;
  if (!request.reserve_memory(reply_bytes)) return;
  request.get_services().graph.read_digest(digest, request.get_deadline(),
                                           request.make_completion(write_page));
}

}  // namespace hivegraph::server
