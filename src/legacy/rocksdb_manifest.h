// The records of a RocksDB manifest. RocksDB takes one that ends early for an interrupted write.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace hivegraph::legacy {

// Returns the offset after each record, up to the first one that is incomplete or damaged.
std::vector<size_t> list_record_end_offsets(std::string_view content);

// Whether a record that appears incomplete is whole, and has a damaged length or type.
bool has_damaged_record_header(std::string_view content);

// Appends a record that removes a table. `content` must end with a whole record.
void append_table_deletion(std::string& content, uint32_t level, uint64_t file_number);

}  // namespace hivegraph::legacy
