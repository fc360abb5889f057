#include "graph/changes/change_record.h"

#include <array>

#include "base/varint.h"
#include "graph/layout/keys.h"
#include "kv/key_value_service.h"

namespace hivegraph::graph {
namespace {

// It follows the operation, and precedes the size of the details and those.
struct RecordHeader {
  uint64_t version = 0;
  VertexId source{};
  VertexId target{};
  uint64_t time_ms : 48 = 0;
  EdgeType type : 16 {};
};
static_assert(sizeof(RecordHeader) == 32);

}  // namespace

std::string ChangeDetails::encode_details() const {
  std::string bytes;
  if (*this == ChangeDetails{}) return bytes;
  for (const std::string_view field : {origin, value, previous_value, key}) {
    std::array<char, max_varint_size_bytes> size{};
    bytes.append(size.data(), store_varint(size.data(), field.size())).append(field);
  }
  return bytes;
}

ChangeDetails ChangeDetails::parse_details(std::string_view bytes) {
  ChangeDetails details;
  if (bytes.empty()) return details;
  ByteReader input(bytes);
  for (std::string_view* field :
       {&details.origin, &details.value, &details.previous_value, &details.key}) {
    *field = input.read_bytes(read_varint(input));
  }
  return details;
}

void ChangeRecord::append_to(std::string& output) const {
  std::array<char, sizeof(operation) + sizeof(RecordHeader) + max_varint_size_bytes> prefix{};
  char* end = store_value(prefix.data(), operation);
  end = store_value(end, RecordHeader{version, edge.source, edge.target, time_ms, edge.type});
  end = store_varint(end, details.size());
  output.append(prefix.data(), end - prefix.data()).append(details);
}

ChangeRecord ChangeRecord::read_record(ByteReader& input) {
  const auto operation = input.read_value<ChangeOperation>();
  const auto header = input.read_value<RecordHeader>();
  if (operation > ChangeOperation::Purge) input.set_failed();
  return {operation,
          header.version,
          {header.type, header.source, header.target},
          header.time_ms,
          input.read_bytes(read_varint(input))};
}

std::string ChangeRecord::get_source_key() const {
  if (is_edge_operation(operation)) {
    return std::string(get_edge_key(edge, /*time_ms=*/0, SectionKind::Index).view());
  }
  std::string key(1, kv::user_key_prefix);
  if (operation <= ChangeOperation::Delete) key.append(ChangeDetails::parse_details(details).key);
  return key;
}

}  // namespace hivegraph::graph
