#include "graph/layout/link_rows.h"

namespace hivegraph::graph {
namespace {

// Owns the bounds of a storage::PackedRange.
class SuffixRange {
 public:
  SuffixRange(const Section& section, const LinkRange& range) : section_(section) {
    store_suffix(first_.data(), section.get_sort_key(range.newest));
    store_suffix(last_.data(), section.get_sort_key(range.oldest));
  }

  storage::PackedRange view() const {
    return {section_.get_start_key(), view_bytes(first_), view_bytes(last_)};
  }

 private:
  const Section& section_;
  LinkSuffix first_;
  LinkSuffix last_;
};

// Stays in the CPU cache. No call keeps its contents.
thread_local ByteBuffer row_buffer;

}  // namespace

char* store_reversed_complement(char* destination, std::string_view source) {
  if (source.empty()) return destination;
  const size_t last_offset = source.size() - sizeof(uint64_t);
  const auto store_word = [&](size_t offset) {
    return store_value(
        destination + offset,
        ~__builtin_bswap64(load_value<uint64_t>(source.data() + last_offset - offset)));
  };
#pragma clang loop unroll_count(4)
  for (size_t offset = 0; offset < last_offset; offset += sizeof(uint64_t)) store_word(offset);
  return store_word(last_offset);  // It can overlap the previous word.
}

Key get_row_key(const Section& section, Link link) {
  LinkSuffix suffix;
  store_suffix(suffix.data(), section.get_sort_key(link));
  Key key(section.get_start_key());
  key.append(view_bytes(suffix));
  return key;
}

void write_link_row(storage::MutationBatch& batch, const Section& section, Link link,
                    bool is_present) {
  const bool has_value = is_present && section.get_kind() == SectionKind::Index;
  batch.add_mutation({storage::RowFamily::Packed, /*is_deletion=*/!is_present,
                      get_row_key(section, link).view(),
                      view_bytes(link.time_ms).substr(0, has_value ? index_value_size_bytes : 0)});
}

std::optional<size_t> SectionRows::read_rows(const LinkRange& range, ScanOrder order, size_t limit,
                                             ByteBuffer& output) const {
  if (range.empty()) return 0;
  // Keys ascend from the newest link to the oldest.
  const storage::KeyOrder key_order =
      order == ScanOrder::Descending ? storage::KeyOrder::Ascending : storage::KeyOrder::Descending;
  return reader_.read_rows(SuffixRange(section_, range).view(), key_order, limit, output);
}

bool SectionRows::read_links(const LinkRange& range, ScanOrder order, size_t limit,
                             std::vector<Link>& links) const {
  row_buffer.clear();
  const std::optional<size_t> row_count = read_rows(range, order, limit, row_buffer);
  if (!row_count) return false;
  const bool is_index = section_.get_kind() == SectionKind::Index;
  const size_t row_size_bytes = link_size_bytes + (is_index ? index_value_size_bytes : 0);
  links.reserve(links.size() + *row_count);
  for (size_t index = 0; index < *row_count; ++index) {
    const char* row = row_buffer.data() + (index * row_size_bytes);
    links.push_back(is_index ? load_index_entry(row) : load_suffix(row));
  }
  return true;
}

std::optional<bool> SectionRows::has_links(const LinkRange& range) const {
  row_buffer.clear();
  const std::optional<size_t> row_count = read_rows(range, ScanOrder::Descending, 1, row_buffer);
  return row_count ? std::optional(*row_count > 0) : std::nullopt;
}

std::optional<uint64_t> SectionRows::count_links(const LinkRange& range,
                                                 storage::CountCursor* cursor) const {
  if (range.empty()) return 0;
  const SuffixRange rows(section_, range);
  return cursor ? reader_.continue_count(rows.view(), *cursor) : reader_.count_rows(rows.view());
}

std::optional<uint64_t> SectionRows::estimate_link_count() const {
  return reader_.estimate_row_count(SuffixRange(section_, {}).view());
}

std::optional<std::vector<SectionRows::Sample>> SectionRows::sample_links(const LinkRange& range,
                                                                          size_t max_count) const {
  std::vector<Sample> samples;
  if (range.empty() || max_count == 0) return samples;
  const auto rows = reader_.sample_rows(SuffixRange(section_, range).view(), max_count);
  if (!rows) return std::nullopt;
  for (const auto& [suffix, preceding_row_count] : *rows) {
    samples.push_back({load_suffix(suffix.data()), preceding_row_count});
  }
  return samples;
}

KeyRange extend_to_whole_lists(const KeyRange& range) {
  constexpr size_t prefix_size_bytes = section_key_size_bytes - sizeof(SectionKind);
  const auto get_reverse_start = [](std::string_view key) {
    return std::string(Section::from_key(key).get_sibling(SectionKind::Reverse).get_start_key());
  };
  KeyRange result{range.start.substr(0, prefix_size_bytes), range.end.substr(0, prefix_size_bytes)};
  if (range.start >= get_reverse_start(range.start)) result.start = get_reverse_start(range.start);
  if (result.end == range.end) return result;
  if (range.end <= get_reverse_start(range.end)) {
    result.end = get_reverse_start(range.end);
  } else {
    result.end.resize(result.end.find_last_not_of('\xff') + 1);
    ++result.end.back();
  }
  return result;
}

}  // namespace hivegraph::graph
