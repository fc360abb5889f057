#include "storage/patch.h"

#include "base/prefetch.h"

namespace hivegraph::storage {
namespace {

// The inserted bytes follow the header.
struct ShortHeader {
  uint16_t offset;
  uint8_t erased_size_bytes;
  uint8_t inserted_size_bytes;
};

// Follows a short header whose offset is `long_header_marker`.
struct LongHeader {
  uint32_t offset;
  uint32_t erased_size_bytes;
  uint32_t inserted_size_bytes;
};

constexpr uint16_t long_header_marker = UINT16_MAX;
constexpr uint16_t replacement_marker = UINT16_MAX - 1;

void append_long_header(const LongHeader& header, ByteBuffer& patch) {
  patch.append_value(ShortHeader{.offset = long_header_marker});
  patch.append_value(header);
}

void append_key(std::string_view key, ByteBuffer& changes) {
  changes.append_value(static_cast<uint16_t>(key.size()));
  changes.append(key);
}

}  // namespace

void append_splice(const Splice& splice, ByteBuffer& patch) {
  const auto [offset, erased_size_bytes, inserted] = splice;
  if (inserted.size() <= UINT8_MAX && splice.replaces_value()) {
    patch.append_value(ShortHeader(replacement_marker, 0, inserted.size()));
  } else if (inserted.size() <= UINT8_MAX && erased_size_bytes <= UINT8_MAX &&
             offset < replacement_marker) {
    patch.append_value(ShortHeader(offset, erased_size_bytes, inserted.size()));
  } else {
    append_long_header(LongHeader(offset, erased_size_bytes, inserted.size()), patch);
  }
  patch.append(inserted);
}

Splice read_splice(ByteReader& patch) {
  const auto header = patch.read_value<ShortHeader>();
  if (header.offset == long_header_marker) {
    const auto [offset, erased_size_bytes, inserted_size_bytes] = patch.read_value<LongHeader>();
    return {offset, erased_size_bytes, patch.read_bytes(inserted_size_bytes)};
  }
  const std::string_view inserted = patch.read_bytes(header.inserted_size_bytes);
  if (header.offset == replacement_marker) return Splice::replace_value(inserted);
  return {header.offset, header.erased_size_bytes, inserted};
}

bool apply_patch(std::string_view patch, std::string& value) {
  ByteReader splices(patch);
  while (!splices.empty()) {
    const Splice splice = read_splice(splices);
    if (!splice.replaces_value() && size_t{splice.offset} + splice.erased_size_bytes > value.size())
      return false;
    value.replace(splice.offset, splice.erased_size_bytes, splice.inserted);
  }
  return splices.ok();
}

void append_replacement(std::string_view key, const absl::Cord& value, absl::Cord& changes) {
  ByteBuffer header;
  append_key(key, header);
  append_long_header(LongHeader(0, Splice::whole_value, value.size()), header);
  changes.Append(std::string(header.view()));
  changes.Append(value);
}

void append_key_splices(ByteReader changes, ByteBuffer& patch) {
  do {
    const Splice splice = read_splice(changes);
    if (splice.replaces_value()) patch.clear();
    append_splice(splice, patch);
  } while (!changes.empty() && read_change_key(changes).empty());
}

void ChangeListWriter::add_change(std::string_view key, const Splice& splice) {
  if (key == view().substr(key_offset_, key_size_bytes_)) {
    append_key({}, bytes_);
  } else {
    append_key(key, bytes_);
    key_offset_ = size() - key.size();
    key_size_bytes_ = key.size();
    // Many lists grow in turn, too slowly for the processor to detect their streams.
    __builtin_prefetch(bytes_.data() + std::min(size() + (2 * cache_line_size_bytes), capacity()));
  }
  append_splice(splice, bytes_);
}

void ChangeListWriter::clear() {
  bytes_.clear();
  key_offset_ = 0;
  key_size_bytes_ = 0;
}

}  // namespace hivegraph::storage
