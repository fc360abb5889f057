#include "storage/engine/table_format.h"

#include <rocksdb/env.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <xxhash.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/status.h"
#include "base/varint.h"

namespace hivegraph::storage {
namespace {

constexpr uint64_t table_magic_number = 0x88e241b785f4cff7;

uint32_t compute_checksum(std::string_view block) {
  return static_cast<uint32_t>(XXH3_64bits(block.data(), block.size() - block_trailer_size_bytes));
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
  if (block.size() < block_trailer_size_bytes) return false;
  ByteReader trailer(block.substr(block.size() - block_trailer_size_bytes));
  return trailer.read_value<uint8_t>() == rocksdb::kNoCompression &&
         trailer.read_value<uint32_t>() == compute_checksum(block);
}

std::optional<TableFooter> parse_footer(std::string_view footer, uint64_t offset) {
  if (footer.size() != table_footer_size_bytes) return std::nullopt;
  ByteReader start(footer);
  const auto checksum_type = start.read_value<uint8_t>();
  // read_block_handle() would accept a varint that never ends, which RocksDB refuses.
  BlockHandle metaindex;
  BlockHandle index;
  for (BlockHandle* handle : {&metaindex, &index}) {
    read_varints(start, handle->offset, handle->size_bytes);
    handle->size_bytes += block_trailer_size_bytes;
  }
  if (!start.ok()) return std::nullopt;
  ByteReader end(footer.substr(footer.size() - sizeof(uint32_t) - sizeof(uint64_t)));
  const bool is_valid = checksum_type == rocksdb::kXXH3 && metaindex.get_end_offset() == offset &&
                        std::max({metaindex.offset, index.offset,
                                  index.size_bytes - block_trailer_size_bytes}) < offset &&
                        end.read_value<uint32_t>() == table_format_version &&
                        end.read_value<uint64_t>() == table_magic_number;
  return is_valid ? std::optional(TableFooter{metaindex, index}) : std::nullopt;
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
