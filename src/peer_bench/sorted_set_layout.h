// How a list is stored as a sorted set. Scores and members are negated, so that a page is a forward
// iteration, which is the faster direction in RocksDB.
#pragma once

#include <boost/endian/conversion.hpp>

#include <charconv>
#include <string>

#include "base/bytes.h"
#include "bench/model/edge_set.h"

namespace hivegraph::bench {

inline size_t get_shard_index(ListId list, size_t shard_count) {
  return hash_integer(list.vertex, 0) % shard_count;
}

inline std::string encode_set_key(ListId list) {
  return std::string{get_type_name(list.type).front(), list.direction == Direction::Out ? 'o' : 'i'}
      .append(view_bytes(list.vertex));
}

// The neighbor's top bits make equal scores rare. The result is exact as a double until 2248.
inline int64_t encode_score(Link link) {
  return -static_cast<int64_t>(link.time_ms << 10 | link.neighbor >> 53);
}

inline uint64_t decode_time_ms(std::string_view score_text) {
  double score = 0;
  std::from_chars(score_text.begin(), score_text.end(), score);
  return static_cast<uint64_t>(-score) >> 10;
}

inline std::string encode_member(uint64_t neighbor) {
  return std::string(view_bytes(boost::endian::native_to_big(~neighbor)));
}

inline uint64_t decode_member(std::string_view member) {
  return ~boost::endian::big_to_native(ByteReader(member).read_value<uint64_t>());
}

}  // namespace hivegraph::bench
