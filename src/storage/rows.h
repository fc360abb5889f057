// The logical rows of a shard, as state machines see them. A serving leader reads them through a
// RowReader. Apply only appends to a MutationBatch, so it never waits for a disk.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace hivegraph::storage {

// Each family is a sorted map of its own. A shard holds the same key range of both.
enum class RowFamily : uint8_t {
  // Rows that are read in ranges. The rows under one prefix have suffixes of one size and values of
  // one size, which is small and can be zero.
  Packed,
  General,  // Keys and values of any size. A value is never empty.
};

// The packed rows with `prefix` and a suffix in [first_suffix, last_suffix], as far as they lie in
// the shard. Both bounds have the size of the stored suffixes, and are in ascending order.
struct PackedRange {
  std::string_view prefix;
  std::string_view first_suffix;
  std::string_view last_suffix;
};

enum class KeyOrder : uint8_t { Ascending, Descending };

// A position that divides a PackedRange. It need not be the key of a row.
struct RowSample {
  std::string suffix;
  uint64_t preceding_row_count = 0;  // An estimate of the range's rows with a smaller suffix.
};

// The progress of a count across its misses.
struct CountCursor {
  std::string resume_key;
  uint64_t row_count = 0;
};

// See RowReader::load_prefix().
enum class PrefixState : uint8_t { Empty, Unknown };

// Reads the rows of one shard, with every applied batch included. Not thread-safe.
//
// No call blocks. One that returns nullopt has started to load what it lacks, and the store tells
// the shard's replica when that load has ended. The caller then repeats its whole operation, which
// can miss again but eventually completes with a cache of any size. A damaged row reads as nullopt
// too, and its replica stops serving.
class RowReader {
 public:
  virtual ~RowReader() = default;

  // Returns the value of a general row, or an empty view if it is absent. The view is valid until
  // the next call of this object, and at most until the caller returns to the reactor.
  virtual std::optional<std::string_view> find_row(std::string_view key) = 0;

  // Appends the suffix and the value of the first `limit` rows of `range` in `order` to `output`,
  // and returns their number. After nullopt, `output` has its previous contents.
  virtual std::optional<size_t> read_rows(const PackedRange& range, KeyOrder order, size_t limit,
                                          ByteBuffer& output) = 0;

  // Returns the exact number of rows in `range`.
  virtual std::optional<uint64_t> count_rows(const PackedRange& range) = 0;
  // Continues at `cursor`, which the caller keeps across misses, so continual writes all over a
  // long range cannot postpone the result. Like a paged scan, it counts each row as of some instant
  // between the first call and the last.
  virtual std::optional<uint64_t> continue_count(const PackedRange& range,
                                                 CountCursor& /*cursor*/) {
    return count_rows(range);
  }

  // These two use the store's resident metadata in place of the rows, so their results can differ
  // between replicas and must not affect apply.
  virtual std::optional<uint64_t> estimate_row_count(const PackedRange& range) = 0;
  // Returns up to `max_count` ascending positions inside `range` that divide its rows about evenly.
  virtual std::optional<std::vector<RowSample>> sample_rows(const PackedRange& range,
                                                            size_t max_count) = 0;

  // Precedes many calls of find_row() for keys with `prefix`, whose last byte is not 0xff. If the
  // general rows with it lie in at most `max_bytes` of pages, it loads those at once, and returns
  // Empty if there is no such row.
  virtual std::optional<PrefixState> load_prefix(std::string_view /*prefix*/,
                                                 size_t /*max_bytes*/) {
    return PrefixState::Unknown;
  }

  // A hint that overlaps the CPU cache misses of the following reads. Each of `keys` is the key of
  // a general row or the prefix of packed rows. It starts no load.
  virtual void prefetch_rows(std::span<const std::string_view> /*keys*/) {}
};

struct Mutation {
  RowFamily family{};
  bool is_deletion = false;
  std::string_view key;
  std::string_view value;  // Empty for a deletion.
};

// Changes of one shard's rows, in order. The last change of a row wins: a put can replace a row and
// a deletion can name an absent one, so opposite changes never cancel.
class MutationBatch {
 public:
  MutationBatch() = default;
  // `bytes` is a result of get_bytes().
  explicit MutationBatch(std::string_view bytes) { bytes_.append(bytes); }

  // `key` has at most 65,535 bytes.
  void put_row(RowFamily family, std::string_view key, std::string_view value = {}) {
    add_mutation({family, /*is_deletion=*/false, key, value});
  }
  void delete_row(RowFamily family, std::string_view key) {
    add_mutation({family, /*is_deletion=*/true, key});
  }
  void add_mutation(const Mutation& mutation) {
    char* output = bytes_.extend(sizeof(Header) + mutation.key.size() + mutation.value.size());
    output = store_value(output, Header{mutation.family, static_cast<uint8_t>(mutation.is_deletion),
                                        static_cast<uint16_t>(mutation.key.size()),
                                        static_cast<uint32_t>(mutation.value.size())});
    store_bytes(store_bytes(output, mutation.key), mutation.value);
  }

  // A hint that the rows are long ascending runs, that more follow, and that no read awaits them.
  void mark_bulk_load() { is_bulk_load_ = true; }

  // The remaining calls are for the store.

  bool is_bulk_load() const { return is_bulk_load_; }
  bool empty() const { return bytes_.empty(); }
  void clear() {
    bytes_.clear();
    is_bulk_load_ = false;
  }
  std::string_view get_bytes() const { return bytes_.view(); }

  // Consumes the next mutation of `input`, which reads get_bytes().
  static Mutation read_mutation(ByteReader& input) {
    const auto header = input.read_value<Header>();
    const std::string_view key = input.read_bytes(header.key_size_bytes);
    return {header.family, header.is_deletion != 0, key, input.read_bytes(header.value_size_bytes)};
  }
  void visit_mutations(auto visit) const {
    for (ByteReader input(get_bytes()); !input.empty();) visit(read_mutation(input));
  }

 private:
  struct Header {
    RowFamily family;
    uint8_t is_deletion;
    uint16_t key_size_bytes;
    uint32_t value_size_bytes;
  };
  static_assert(sizeof(Header) == 8);

  ByteBuffer bytes_;
  bool is_bulk_load_ = false;
};

}  // namespace hivegraph::storage
