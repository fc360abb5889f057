// The framing of the records in RocksDB's manifest.
#pragma once

#include <string_view>
#include <vector>

namespace hivegraph::storage {

// Returns the offset after each record of `content`, up to the first that is incomplete or damaged.
std::vector<size_t> list_record_end_offsets(std::string_view content);

// RocksDB stops silently at a record with an impossible length or type. If its checksum matches
// with another length or type, the record is complete, so the header is damaged.
bool has_damaged_record_header(std::string_view content);

}  // namespace hivegraph::storage
