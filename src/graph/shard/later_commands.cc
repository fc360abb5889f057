#include "graph/shard/later_commands.h"

#include <xxhash.h>

namespace hivegraph::graph {
namespace {

uint64_t hash_fields(ClusterTime expiry, auto... fields) {
  const std::array values{static_cast<uint64_t>(expiry.time_since_epoch().count()),
                          static_cast<uint64_t>(fields)...};
  return XXH3_64bits(values.data(), sizeof(values));
}

uint64_t get_request_tag(const WriteHeader& header, const EdgeRecord& record) {
  const OutcomeKey request = get_outcome_key(header, record);
  return hash_fields(request.expiry, request.sequence, request.scope);
}

uint64_t get_content_tag(const WriteCommand& command, const EdgeRecord& record) {
  const WriteHeader& header = command.get_header();
  const std::string_view properties = command.get_properties();
  return hash_fields(/*expiry=*/{}, header.sender, header.type, header.is_add, header.is_repair,
                     header.has_properties, record.source, record.target, record.time_ms,
                     record.ordinal, XXH3_64bits(properties.data(), properties.size()));
}

uint64_t get_undo_tag(const WriteHeader& header, const EdgeRecord& record, SectionKind section) {
  return hash_fields(header.expiry, header.type, record.source, record.target, record.time_ms,
                     header.is_add, section);
}

uint64_t get_undo_tag(const IntentRecord& intent) {
  return hash_fields(intent.request.expiry, intent.edge.type, intent.edge.source,
                     intent.edge.target, intent.time_ms, intent.is_add,
                     intent.records.index_entry ? SectionKind::Index : SectionKind::Forward);
}

}  // namespace

std::vector<uint64_t> list_write_tags(std::string_view command, const KeyRange& range) {
  const auto step = load_value<WriteStep>(command.data());
  if (step != WriteStep::Begin && !is_undo_step(step)) return {};
  const WriteCommand write(command);
  const WriteHeader& header = write.get_header();
  std::vector<uint64_t> tags;
  for (size_t index = 0; index < header.edge_count; ++index) {
    const EdgeRecord record = write.get_record(index);
    for (const SectionKind section : {SectionKind::Index, SectionKind::Forward}) {
      if (!range.contains(record.get_key(header.type, section).view())) continue;
      if (is_undo_step(step)) {
        tags.push_back(get_undo_tag(header, record, section));
      } else if (section == SectionKind::Index) {
        tags.push_back(get_request_tag(header, record));
        tags.push_back(get_content_tag(write, record));
      }
    }
  }
  return tags;
}

bool is_resent_later(const kv::Shard& shard, const WriteHeader& header, const EdgeRecord& record) {
  // A router's retry can duplicate a request that has been applied.
  if (header.is_retry != 0) return false;
  const auto next = shard.find_later_command(get_request_tag(header, record));
  return next && WriteCommand(*next).get_header().is_retry == 0;
}

bool has_equal_later_write(const kv::Shard& shard, const WriteCommand& command,
                           const EdgeRecord& record) {
  return shard.find_later_command(get_content_tag(command, record)).has_value();
}

bool has_lost_key(const kv::Shard& shard, const IntentRecord& intent) {
  const EdgeRecord record{intent.edge.source, intent.edge.target, intent.time_ms & max_time_ms};
  const SectionKind section =
      intent.records.index_entry ? SectionKind::Index : SectionKind::Forward;
  return shard.is_key_lost(record.get_key(intent.edge.type, section).view());
}

bool is_undone_later(const kv::Shard& shard, const IntentRecord& intent) {
  return shard.find_later_command(get_undo_tag(intent)).has_value();
}

bool is_undone_by(const IntentRecord& intent, const WriteHeader& header, const EdgeRecord& record) {
  return get_undo_tag(intent) == get_undo_tag(header, record, SectionKind::Index);
}

}  // namespace hivegraph::graph
