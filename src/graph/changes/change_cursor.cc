#include "graph/changes/change_cursor.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <bitset>

#include "base/varint.h"

namespace hivegraph::graph {
namespace {

// A cursor is the URL-safe Base64 form of a checksum (8) and these varints: the format version, the
// cluster's ID, the two times, and for each part its partition, epoch, segment and offset.
constexpr uint64_t format_version = 1;
constexpr size_t max_text_size_bytes = kibibyte;

uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

absl::Status create_malformed_error() {
  return absl::InvalidArgumentError("cursor is damaged, or is not a result of CHANGES.CURSORS");
}

}  // namespace

std::string encode_change_cursor(const ChangeCursor& cursor, uint64_t cluster_id) {
  ByteBuffer bytes;
  bytes.append_value(uint64_t{0});
  append_varints(bytes, format_version, cluster_id, cursor.min_time_ms, cursor.resolved_time_ms);
  for (const auto& [partition, epoch, position] : cursor.parts) {
    append_varints(bytes, partition, epoch, position.segment, position.offset_bytes);
  }
  store_value(bytes.data(), compute_checksum(bytes.view().substr(sizeof(uint64_t))));
  return absl::WebSafeBase64Escape({bytes.data(), bytes.size()});
}

absl::StatusOr<ChangeCursor> decode_change_cursor(std::string_view text, uint64_t cluster_id) {
  std::string bytes;
  if (text.size() > max_text_size_bytes ||
      !absl::WebSafeBase64Unescape({text.data(), text.size()}, &bytes)) {
    return create_malformed_error();
  }
  ByteReader input(bytes);
  const auto checksum = input.read_value<uint64_t>();
  if (checksum != compute_checksum(input.get_remaining()) || read_varint(input) != format_version) {
    return create_malformed_error();
  }
  ChangeCursor cursor;
  uint64_t cursor_cluster_id = 0;
  read_varints(input, cursor_cluster_id, cursor.min_time_ms, cursor.resolved_time_ms);
  std::bitset<change_partition_count> partitions;
  while (!input.empty()) {
    auto& [partition, epoch, position] = cursor.parts.emplace_back();
    read_varints(input, partition, epoch, position.segment, position.offset_bytes);
    if (partition >= partitions.size() || partitions[partition]) return create_malformed_error();
    partitions.set(partition);
  }
  if (!input.ok() || cursor.parts.empty()) return create_malformed_error();
  if (cursor_cluster_id != cluster_id) {
    return absl::NotFoundError("cursor belongs to another cluster, or precedes a restore");
  }
  return cursor;
}

}  // namespace hivegraph::graph
