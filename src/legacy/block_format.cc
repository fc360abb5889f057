#include "legacy/block_format.h"

#include <xxhash.h>

#include "graph/layout/link_rows.h"
#include "legacy/block_list.h"

namespace hivegraph::graph::legacy {
namespace {

// On the links of an undivided forward list whose index can have entries. It saves the other lists
// a lookup of the index header.
constexpr uint8_t indexed_flag = 1;
// Store versions 1 to 6 set it on a list with properties. Nothing reads or sets it now.
constexpr uint8_t properties_flag = 2;

// Replicas that applied a write before and after the upgrade differ in `properties_flag`.
uint64_t hash_value(std::string_view value) {
  if (!BlockList::is_header(value)) return XXH3_64bits(value.data(), value.size());
  auto summary = load_value<BlockList::Summary>(value.data());
  summary.flags &= ~properties_flag;
  value.remove_prefix(sizeof(summary));
  return XXH3_64bits_withSeed(value.data(), value.size(), std::bit_cast<uint64_t>(summary));
}

LinkRange parse_range(const storage::PackedRange& range) {
  return {load_suffix(range.first_suffix.data()), load_suffix(range.last_suffix.data())};
}

size_t get_row_size_bytes(bool is_index) {
  return link_size_bytes + (is_index ? index_value_size_bytes : 0);
}

// Returns the address that follows the row.
char* store_row(char* output, Link link, bool is_index) {
  if (!is_index) return store_suffix(output, link);
  return store_bytes(store_suffix(output, {0, link.neighbor}),
                     view_bytes(link.time_ms).substr(0, index_value_size_bytes));
}

// Also replaces the time of an index entry.
bool set_row(BlockList& list, Link link, bool is_present) {
  const std::optional<BlockList::Position> position = list.prepare_change(link, is_present);
  if (!position) return false;
  if (is_present && position->is_found && position->block[position->link_index] != link) {
    return list.set_presence(link, false) && list.set_presence(link, true);
  }
  list.set_presence(*position, link, is_present);
  return true;
}

void update_indexed_flag(BlockList& links, const BlockList& index) {
  links.set_flags(links.get_link_count() > 0 || index.get_link_count() > 0 ? indexed_flag : 0);
}

class BlockFormat final : public kv::PackedRowFormat {
 public:
  explicit BlockFormat(size_t max_block_link_count) : max_block_link_count_(max_block_link_count) {}

  std::optional<size_t> read_rows(const kv::StoredShard& shard, const storage::PackedRange& range,
                                  storage::KeyOrder order, size_t limit,
                                  ByteBuffer& output) const override {
    BlockList list = open_list(shard, Section::from_key(range.prefix));
    const LinkRange links = parse_range(range);
    if (links.newest == links.oldest && limit > 0)
      return read_one_row(shard, list, links.newest, output);
    if (!load_for_read(shard, list)) return std::nullopt;
    if (list.get_link_count() == 0) return 0;
    const bool is_newest_first = order == storage::KeyOrder::Ascending;
    BlockList::Spans spans;
    const std::optional<size_t> found_count =
        is_newest_first ? list.read_links(links, limit, spans)
                        : list.read_links(list.narrow_to_oldest(links, limit), SIZE_MAX, spans);
    if (!found_count) return std::nullopt;
    const size_t row_count = std::min(*found_count, limit);
    const bool is_index = list.get_section().get_kind() == SectionKind::Index;
    char* row = output.extend(row_count * get_row_size_bytes(is_index));
    if (is_newest_first && !is_index) {
      for (const LinkSpan span : spans) row = store_reversed_complement(row, span.get_bytes());
      return row_count;
    }
    if (is_newest_first) {
      for (const LinkSpan span : spans) {
        for (size_t end = span.size(); end > 0; --end)
          row = store_row(row, span[end - 1], is_index);
      }
      return row_count;
    }
    size_t remaining_count = row_count;
    for (auto span = spans.rbegin(); remaining_count > 0; ++span) {
      const size_t count = std::min(span->size(), remaining_count);
      for (size_t index = 0; index < count; ++index) row = store_row(row, (*span)[index], is_index);
      remaining_count -= count;
    }
    return row_count;
  }

  std::optional<uint64_t> count_rows(const kv::StoredShard& shard,
                                     const storage::PackedRange& range) const override {
    BlockList list = open_list(shard, Section::from_key(range.prefix));
    const std::optional<Interval> interval = find_interval(shard, list, parse_range(range));
    return interval ? std::optional(interval->end - interval->begin) : std::nullopt;
  }

  std::optional<std::vector<storage::RowSample>> sample_rows(const kv::StoredShard& shard,
                                                             const storage::PackedRange& range,
                                                             size_t max_count) const override {
    BlockList list = open_list(shard, Section::from_key(range.prefix));
    const std::optional<Interval> interval = find_interval(shard, list, parse_range(range));
    if (!interval) return std::nullopt;
    const auto [begin, end] = *interval;
    const size_t min_distance = ((end - begin) / (max_count + 1)) + 1;
    std::vector<storage::RowSample> samples;
    size_t next_index = begin + min_distance;
    size_t older_count = 0;
    for (size_t index = 0; index < list.get_directory_size(); ++index) {
      older_count += list.get_block_link_count(index);
      if (older_count >= end) break;
      // The newest block can hold most of a short list.
      const bool is_last_chance = samples.empty() && older_count > begin &&
                                  older_count + list.get_block_link_count(index + 1) >= end;
      if (older_count < next_index && !is_last_chance) continue;
      next_index = older_count + min_distance;
      const Key key = get_row_key(list.get_section(), list.get_block_bound(index));
      samples.push_back({std::string(key.view().substr(prefix_size_bytes)), end - older_count});
    }
    std::ranges::reverse(samples);
    return samples;
  }

  bool store_mutation(const kv::StoredShard& shard,
                      const storage::Mutation& mutation) const override {
    const Section section = Section::from_key(mutation.key);
    Link link = load_suffix(&mutation.key[prefix_size_bytes]);
    store_bytes(reinterpret_cast<char*>(&link.time_ms), mutation.value);
    const bool is_present = !mutation.is_deletion;
    BlockList list = open_list(shard, section);
    if (!list.load_header()) return false;
    const bool is_index = section.get_kind() == SectionKind::Index;
    if (section.get_kind() == SectionKind::Reverse ||
        (!is_index && (list.get_flags() & indexed_flag) == 0) ||
        !is_list_undivided(shard.range, section)) {
      return set_row(list, link, is_present);
    }
    BlockList sibling =
        open_list(shard, section.get_sibling(is_index ? SectionKind::Forward : SectionKind::Index));
    if (!sibling.load_header() || !set_row(list, link, is_present)) return false;
    is_index ? update_indexed_flag(sibling, list) : update_indexed_flag(list, sibling);
    return true;
  }

  void load_row(const kv::StoredShard& shard, std::string_view key) const override {
    const Section section = Section::from_key(key);
    const Link link = load_suffix(&key[prefix_size_bytes]);
    const auto load_block = [&](BlockList list) {
      if (load_for_read(shard, list) && list.get_directory_size() > 0 &&
          list.get_section().is_position_inside(link, shard.range)) {
        list.find_link(link);
      }
    };
    load_block(open_list(shard, section));
    if (section.get_kind() == SectionKind::Forward) {
      load_block(open_list(shard, section.get_sibling(SectionKind::Index)));
    }
  }

  bool add_boundary(const kv::StoredShard& shard, std::string_view key) const override {
    const Section section = Section::from_key(key);
    const std::optional<Link> bound = section.parse_position_key(key);
    if (!bound) return true;
    BlockList list = open_list(shard, section);
    return list.load_header() && list.split_at(*bound);
  }

  bool remove_boundary(const kv::StoredShard& left, const KeyRange& right_range) const override {
    const std::string_view key = right_range.start;
    const Section section = Section::from_key(key);
    const KeyRange merged_range{left.range.start, right_range.end};
    const kv::StoredShard merged{left.data, merged_range};
    // These two have the keys of the merged headers, and are read again after the merge.
    BlockList links = open_list(merged, section.get_sibling(SectionKind::Forward));
    BlockList index = open_list(merged, section.get_sibling(SectionKind::Index));
    const bool unites_list = divides_forward_list(key) && is_list_undivided(merged_range, section);
    if (unites_list && !(links.load_header() && index.load_header())) return false;
    if (section.parse_position_key(key)) {
      BlockList newer = open_list(left, section);
      BlockList older = open_list({left.data, right_range}, section);
      if (!newer.load_header() || !older.load_header()) return false;
      newer.merge_with(older);
    }
    if (unites_list) {
      HIVEGRAPH_CHECK(links.load_header() && index.load_header(),
                      "the headers of a merged list are not cached");
      update_indexed_flag(links, index);
    }
    return true;
  }

  ValueHasher get_value_hasher() const override { return hash_value; }

 private:
  // The indexes of the stored links that are in a range, counted from the oldest link.
  struct Interval {
    size_t begin = 0;
    size_t end = 0;
  };

  BlockList open_list(const kv::StoredShard& shard, const Section& section) const {
    return {{shard.data, shard.range, max_block_link_count_}, section};
  }

  // Leaves `list` empty, without a lookup of its header, if it is known to have no row here.
  bool load_for_read(const kv::StoredShard& shard, BlockList& list) const {
    const Section& section = list.get_section();
    if (!section.is_vertex_inside(shard.range) && !section.overlaps(shard.range)) return true;
    if (section.get_kind() == SectionKind::Index && is_list_undivided(shard.range, section)) {
      BlockList links = open_list(shard, section.get_sibling(SectionKind::Forward));
      if (!links.load_header()) return false;
      if ((links.get_flags() & indexed_flag) == 0) return true;
    }
    return list.load_header();
  }

  // Saves half of the searches of a range, and for an index the lookup of the links.
  static std::optional<size_t> read_one_row(const kv::StoredShard& shard, BlockList& list,
                                            Link link, ByteBuffer& output) {
    if (!list.get_section().is_position_inside(link, shard.range)) return 0;
    const auto position = list.load_header() ? list.find_link(link) : std::nullopt;
    if (!position || !position->is_found) return position ? std::optional<size_t>(0) : std::nullopt;
    const bool is_index = list.get_section().get_kind() == SectionKind::Index;
    store_row(output.extend(get_row_size_bytes(is_index)), position->block[position->link_index],
              is_index);
    return 1;
  }

  std::optional<Interval> find_interval(const kv::StoredShard& shard, BlockList& list,
                                        const LinkRange& range) const {
    if (!load_for_read(shard, list)) return std::nullopt;
    const std::optional<Link> next_part = list.get_section().parse_position_key(shard.range.end);
    const bool covers_oldest =
        range.oldest == min_link || (next_part && *next_part >= range.oldest);
    const std::optional<size_t> end = list.count_links_up_to(range.newest);
    const std::optional<size_t> begin =
        covers_oldest ? 0 : list.count_links_up_to(get_predecessor(range.oldest));
    if (!begin || !end) return std::nullopt;
    return Interval{*begin, *end};
  }

  const size_t max_block_link_count_;
};

}  // namespace

std::shared_ptr<const kv::PackedRowFormat> create_block_format(size_t max_block_link_count) {
  return std::make_shared<BlockFormat>(max_block_link_count);
}

}  // namespace hivegraph::graph::legacy
