#include "storage/engine/table_format.h"

#include <rocksdb/env.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/status.h"

namespace hivegraph::storage {
namespace {

// A compression type, which is zero and so leaves the checksum unchanged, and the checksum.
constexpr size_t trailer_size_bytes = 1 + sizeof(uint32_t);
constexpr uint64_t table_magic_number = 0x88e241b785f4cff7;

uint32_t compute_checksum(std::string_view block) {
  return static_cast<uint32_t>(XXH3_64bits(block.data(), block.size() - trailer_size_bytes));
}

uint64_t read_varint(ByteReader& input) {
  uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const uint64_t byte = input.read_value<uint8_t>();
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) break;
  }
  return value;
}

// RocksDB refuses to write a table without entries, so this clears the block of a single one.
std::string build_empty_table() {
  const std::unique_ptr<rocksdb::Env> environment(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  const std::string path = "/empty.sst";
  rocksdb::Options options;
  options.env = environment.get();
  options.compression = rocksdb::kNoCompression;
  rocksdb::BlockBasedTableOptions table_options;
  table_options.checksum = rocksdb::kXXH3;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
  rocksdb::SstFileWriter writer(rocksdb::EnvOptions(), options);
  rocksdb::SstFileReader reader(options);
  std::string content;
  HIVEGRAPH_CHECK(writer.Open(path).ok() && writer.Delete("").ok() && writer.Finish().ok() &&
                      reader.Open(path).ok() &&
                      rocksdb::ReadFileToString(environment.get(), path, &content).ok(),
                  "cannot build an empty table in memory");
  clear_block({content.data(), reader.GetTableProperties()->data_size});
  return content;
}

}  // namespace

bool is_valid_block(std::string_view block) {
  if (block.size() < trailer_size_bytes) return false;
  ByteReader trailer(block.substr(block.size() - trailer_size_bytes));
  return trailer.read_value<uint8_t>() == rocksdb::kNoCompression &&
         trailer.read_value<uint32_t>() == compute_checksum(block);
}

bool is_valid_footer(std::string_view footer, uint64_t offset) {
  if (footer.size() != table_footer_size_bytes) return false;
  ByteReader start(footer);
  const auto checksum_type = start.read_value<uint8_t>();
  const uint64_t metaindex_offset = read_varint(start);
  const uint64_t metaindex_size_bytes = read_varint(start);
  const uint64_t index_offset = read_varint(start);
  const uint64_t index_size_bytes = read_varint(start);
  ByteReader end(footer.substr(footer.size() - sizeof(uint32_t) - sizeof(uint64_t)));
  return checksum_type == rocksdb::kXXH3 &&
         metaindex_offset + metaindex_size_bytes + trailer_size_bytes == offset &&
         std::max({metaindex_offset, index_offset, index_size_bytes}) < offset &&
         end.read_value<uint32_t>() == table_format_version &&
         end.read_value<uint64_t>() == table_magic_number;
}

void clear_block(std::span<char> block) {
  std::ranges::fill(block, 0);
  store_value(block.last(sizeof(uint32_t)).data(), compute_checksum({block.data(), block.size()}));
}

const std::string& get_empty_table() {
  static const std::string content = build_empty_table();
  return content;
}

}  // namespace hivegraph::storage
