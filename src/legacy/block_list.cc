#include "legacy/block_list.h"

#include <absl/numeric/int128.h>

#include <array>
#include <string>

#include "base/prefetch.h"

namespace hivegraph::graph::legacy {
namespace {

struct DirectoryEntry {
  std::array<char, link_size_bytes> bound;
  uint16_t link_count;
};

DirectoryEntry make_entry(Link bound, size_t link_count) {
  DirectoryEntry entry{.link_count = static_cast<uint16_t>(link_count)};
  store_link(entry.bound.data(), bound);
  return entry;
}

// Returns how many of the sorted links that start every `stride` bytes are below `link`.
template <size_t stride>
size_t count_links_below(const Section& section, std::string_view bytes, Link link) {
  const auto get_rank = [&](Link element) {
    element = section.get_sort_key(element);
    return absl::MakeUint128(element.time_ms, static_cast<uint64_t>(element.neighbor));
  };
  const absl::uint128 rank = get_rank(link);
  const auto is_below = [&](size_t index) {
    return get_rank(load_link(&bytes[index * stride])) < rank;
  };
  size_t end = bytes.size() / stride;
  // First pages and new edges need no search.
  if (end == 0 || rank == 0) return 0;
  if (is_below(end - 1)) return end;
  // The search would otherwise take its cache misses one after another. A directory can be too
  // long for that, and a block cannot.
  if (stride == link_size_bytes) prefetch_bytes(bytes.data(), bytes.size());
  size_t begin = 0;
  while (begin < end) {
    const size_t middle = (begin + end) / 2;
    if (is_below(middle)) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

}  // namespace

BlockList::BlockList(const ListStorage& storage, const Section& section)
    : storage_(storage), section_(section), header_key_(section.get_start_key()) {
  if (section.parse_position_key(storage.range.start)) header_key_ = Key(storage.range.start);
}

bool BlockList::load_header() {
  const std::optional<std::string_view> header = storage_.data.find(header_key_.view());
  if (!header) return false;
  header_ = *header;
  summary_ = header_.empty() ? Summary{} : load_value<Summary>(header_.data());
  return true;
}

size_t BlockList::get_entry_offset(size_t block_index) {
  return sizeof(Summary) + block_index * sizeof(DirectoryEntry);
}

bool BlockList::is_header(std::string_view value) {
  ByteReader input(value);
  const auto summary = input.read_value<Summary>();
  size_t link_count = 0;
  for (size_t index = 0; index < summary.directory_size && input.ok(); ++index) {
    link_count += input.read_value<DirectoryEntry>().link_count;
  }
  return input.ok() && link_count <= summary.link_count &&
         input.get_remaining().size() == (summary.link_count - link_count) * link_size_bytes;
}

std::string_view BlockList::get_header_links(std::string_view header) {
  return header.substr(get_entry_offset(load_value<Summary>(header.data()).directory_size));
}

std::string_view BlockList::get_directory(size_t begin, size_t end) const {
  if (begin >= end) return {};
  return header_.substr(get_entry_offset(begin), (end - begin) * sizeof(DirectoryEntry));
}

Link BlockList::get_block_bound(size_t block_index) const {
  return load_link(&header_[get_entry_offset(block_index)]);
}

size_t BlockList::get_block_link_count(size_t block_index) const {
  if (block_index == get_directory_size()) return get_newest_block().size();
  return load_value<DirectoryEntry>(&header_[get_entry_offset(block_index)]).link_count;
}

LinkSpan BlockList::get_newest_block() const {
  if (header_.empty()) return {};
  return LinkSpan(header_.substr(get_entry_offset(get_directory_size())));
}

Key BlockList::get_block_key(size_t block_index) const {
  return section_.get_position_key(get_block_bound(block_index));
}

size_t BlockList::find_block(Link link) const {
  return count_links_below<sizeof(DirectoryEntry)>(section_, get_directory(0, get_directory_size()),
                                                   link);
}

std::optional<LinkSpan> BlockList::load_block(size_t block_index) const {
  if (block_index == get_directory_size()) return get_newest_block();
  const auto value = storage_.data.find(get_block_key(block_index).view());
  if (!value) return std::nullopt;
  const LinkSpan block(*value);
  HIVEGRAPH_CHECK(block.size() == get_block_link_count(block_index),
                  "block {} has {} links, but its directory entry has link_count={}", block_index,
                  block.size(), get_block_link_count(block_index));
  return block;
}

LinkSpan BlockList::get_loaded_block(size_t block_index) const {
  const std::optional<LinkSpan> block = load_block(block_index);
  HIVEGRAPH_CHECK(block.has_value(), "block {} is not cached", block_index);
  return *block;
}

BlockList::Position BlockList::search_block(size_t block_index, LinkSpan block, Link link) const {
  const size_t index = count_links_below<link_size_bytes>(section_, block.get_bytes(), link);
  const bool is_found =
      index < block.size() && section_.get_sort_key(block[index]) == section_.get_sort_key(link);
  return {block_index, block, index, is_found};
}

std::optional<BlockList::Position> BlockList::find_link(Link link) const {
  const size_t block_index = find_block(link);
  const std::optional<LinkSpan> block = load_block(block_index);
  if (!block) return std::nullopt;
  return search_block(block_index, *block, link);
}

std::optional<size_t> BlockList::count_links_up_to(Link newest) const {
  const std::optional<Position> position = find_link(newest);
  if (!position) return std::nullopt;
  size_t link_count = get_link_count() + position->get_end_index();
  for (size_t index = position->block_index; index <= get_directory_size(); ++index) {
    link_count -= get_block_link_count(index);
  }
  return link_count;
}

LinkRange BlockList::narrow_to_oldest(LinkRange range, size_t limit) const {
  size_t link_count = 0;
  // The directory does not tell how many links of a partly covered block are in the range.
  const size_t first_index = range.oldest == min_link ? 0 : find_block(range.oldest) + 1;
  for (size_t index = first_index; index < get_directory_size(); ++index) {
    link_count += get_block_link_count(index);
    if (link_count >= limit) return {std::min(range.newest, get_block_bound(index)), range.oldest};
  }
  return range;
}

std::optional<size_t> BlockList::read_links(const LinkRange& range, size_t limit,
                                            Spans& spans) const {
  const size_t first_index = find_block(range.newest);
  const size_t last_index = find_block(range.oldest);
  size_t link_count = 0;
  bool is_loaded = true;
  for (size_t index = first_index + 1; index > last_index && link_count < limit;) {
    --index;
    const std::optional<LinkSpan> block = load_block(index);
    if (!block) {
      // Continues, so that all the blocks of the page load in parallel.
      is_loaded = false;
      if (index != first_index) link_count += get_block_link_count(index);
      continue;
    }
    const size_t end = index == first_index
                           ? search_block(index, *block, range.newest).get_end_index()
                           : block->size();
    const size_t begin =
        index == last_index ? search_block(index, *block, range.oldest).link_index : 0;
    if (begin >= end) continue;
    spans.push_back(block->slice(end - std::min(end - begin, limit - link_count), end));
    link_count += spans.back().size();
  }
  return is_loaded ? std::optional(link_count) : std::nullopt;
}

// Returns the older of two adjacent blocks that merge once block `block_index` has lost a link.
// Two adjacent blocks thus hold about half a full block or more, however many links were removed.
std::optional<size_t> BlockList::choose_blocks_to_merge(size_t block_index) const {
  const auto can_merge = [&](size_t older_index) {
    return get_block_link_count(older_index) + get_block_link_count(older_index + 1) - 1 <=
           storage_.max_block_link_count / 2;
  };
  if (block_index < get_directory_size() && can_merge(block_index)) return block_index;
  if (block_index > 0 && can_merge(block_index - 1)) return block_index - 1;
  return std::nullopt;
}

std::optional<BlockList::Position> BlockList::prepare_change(Link link, bool is_present) const {
  const std::optional<Position> position = find_link(link);
  if (position && position->is_found && !is_present) {
    const std::optional<size_t> older_index = choose_blocks_to_merge(position->block_index);
    if (older_index && !(load_block(*older_index) && load_block(*older_index + 1))) return {};
  }
  return position;
}

bool BlockList::set_presence(Link link, bool is_present) {
  const std::optional<Position> position = prepare_change(link, is_present);
  if (position) set_presence(*position, link, is_present);
  return position.has_value();
}

void BlockList::set_presence(const Position& position, Link link, bool is_present) {
  if (position.is_found == is_present) return;
  if (is_present) {
    std::array<char, link_size_bytes> bytes{};
    store_link(bytes.data(), link);
    splice_block(position, 0, LinkSpan({bytes.data(), bytes.size()}));
    ++summary_.link_count;
    if (position.block.size() >= storage_.max_block_link_count) split_block(position.block_index);
  } else {
    const std::optional<size_t> older_index = choose_blocks_to_merge(position.block_index);
    splice_block(position, 1, {});
    if (older_index) merge_blocks(*older_index);
    if (--summary_.link_count == 0) summary_.flags = 0;
  }
  store_summary();
}

void BlockList::set_flags(uint8_t flags) {
  if (flags == summary_.flags) return;
  summary_.flags = flags;
  store_summary();
}

void BlockList::store_summary() {
  if (summary_.link_count == 0 && summary_.flags == 0) {
    replace_header({});
  } else {
    overwrite_header(0, view_bytes(summary_));
  }
}

void BlockList::replace_header(std::string_view header) {
  storage_.data.put(header_key_.view(), header);
  HIVEGRAPH_CHECK(load_header(), "a header is not cached after put()");
}

// Leaves out the unchanged high bytes of a count, because checkpoints store each splice.
void BlockList::overwrite_header(size_t offset, std::string_view bytes) {
  while (!header_.empty() && !bytes.empty() && bytes.back() == header_[offset + bytes.size() - 1]) {
    bytes.remove_suffix(1);
  }
  splice_header(offset, bytes.size(), bytes);
}

// Gives an absent header room for its summary, which store_summary() fills.
void BlockList::splice_header(size_t offset, size_t erased_size_bytes, std::string_view inserted) {
  if (header_.empty()) storage_.data.put(header_key_.view(), view_bytes(Summary{}));
  header_ = storage_.data.splice(header_key_.view(), offset, erased_size_bytes, inserted);
}

void BlockList::splice_block(const Position& position, size_t erased_count, LinkSpan inserted) {
  const size_t entry_offset = get_entry_offset(position.block_index);
  const size_t offset = position.link_index * link_size_bytes;
  const size_t erased_size_bytes = erased_count * link_size_bytes;
  if (position.block_index == get_directory_size()) {
    splice_header(entry_offset + offset, erased_size_bytes, inserted.get_bytes());
    return;
  }
  const std::string_view block = storage_.data.splice(
      get_block_key(position.block_index).view(), offset, erased_size_bytes, inserted.get_bytes());
  overwrite_header(entry_offset + offsetof(DirectoryEntry, link_count),
                   view_bytes(static_cast<uint16_t>(block.size() / link_size_bytes)));
}

void BlockList::split_block(size_t block_index) {
  const LinkSpan block = get_loaded_block(block_index);
  const size_t older_count = block.size() / 2;
  const Link bound = block[older_count - 1];
  storage_.data.put(section_.get_position_key(bound).view(),
                    block.slice(0, older_count).get_bytes());
  splice_block({block_index, block}, older_count, {});
  splice_header(get_entry_offset(block_index), 0, view_bytes(make_entry(bound, older_count)));
  ++summary_.directory_size;
}

void BlockList::merge_blocks(size_t older_index) {
  splice_block({older_index + 1, get_loaded_block(older_index + 1)}, 0,
               get_loaded_block(older_index));
  storage_.data.put(get_block_key(older_index).view(), {});
  splice_header(get_entry_offset(older_index), sizeof(DirectoryEntry), {});
  --summary_.directory_size;
}

std::string BlockList::encode_header(uint8_t flags, std::string_view directory, LinkSpan block) {
  Summary summary{.link_count = static_cast<uint32_t>(block.size()), .flags = flags};
  for (ByteReader entries(directory); !entries.empty(); ++summary.directory_size) {
    summary.link_count += entries.read_value<DirectoryEntry>().link_count;
  }
  if (summary.link_count == 0) return {};
  return std::string(view_bytes(summary)).append(directory).append(block.get_bytes());
}

bool BlockList::split_at(Link bound) {
  const std::optional<Position> position = find_link(bound);
  if (!position) return false;
  const size_t block_index = position->block_index;
  const LinkSpan block = position->block;
  const size_t older_count = position->get_end_index();
  const std::string older_header =
      encode_header(get_flags(), get_directory(0, block_index), block.slice(0, older_count));

  // An emptied block leaves the directory, because its key can be that of the new header.
  const size_t first_kept_index = block_index + (older_count == block.size() ? 1 : 0);
  if (older_count > 0) splice_block({block_index, block}, older_count, {});
  replace_header(encode_header(get_flags(), get_directory(first_kept_index, get_directory_size()),
                               get_newest_block()));
  storage_.data.put(section_.get_position_key(bound).view(), older_header);
  return true;
}

void BlockList::merge_with(const BlockList& older) {
  const std::optional<Link> bound = section_.parse_position_key(older.header_key_.view());
  HIVEGRAPH_CHECK(bound.has_value(), "the older part of a list does not start at a position");
  const std::string block(older.get_newest_block().get_bytes());
  std::string directory(older.get_directory(0, older.get_directory_size()));
  if (!block.empty()) directory.append(view_bytes(make_entry(*bound, LinkSpan(block).size())));
  directory.append(get_directory(0, get_directory_size()));
  replace_header(encode_header(get_flags() | older.get_flags(), directory, get_newest_block()));
  storage_.data.put(older.header_key_.view(), block);
}

}  // namespace hivegraph::graph::legacy
