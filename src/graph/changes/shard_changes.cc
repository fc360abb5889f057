#include "graph/changes/shard_changes.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "graph/changes/change_shipper.h"
#include "graph/changes/partition_keeper.h"
#include "graph/shard/leader_context.h"

namespace hivegraph::graph {
namespace {

// Segments expire whole, so a partition's share of the limit must hold several.
constexpr uint64_t min_retained_segment_count = 32;
// An outbox below this size is not the cause of a reactor's shortage of memory.
constexpr size_t min_refusing_outbox_bytes = 64 * kibibyte;

uint64_t get_segment_size_bytes(const ChangeRetention& retention) {
  return std::min(retention.segment_size_bytes,
                  retention.get_partition_limit_bytes() / min_retained_segment_count);
}

}  // namespace

ShardChanges::ShardChanges(kv::Shard& shard, const std::unique_ptr<LeaderContext>& context,
                           std::shared_ptr<ChangeTotals> totals)
    : shard_(shard), context_(context), totals_(std::move(totals)) {}

ShardChanges::~ShardChanges() {
  totals_->outbox_bytes -= outbox_bytes_;
  set_enabled(false);
}

void ShardChanges::set_enabled(bool is_enabled) {
  totals_->recording_replica_count -= std::exchange(is_enabled_, is_enabled) ? 1 : 0;
  totals_->recording_replica_count += is_enabled ? 1 : 0;
}

uint64_t ShardChanges::get_wall_time_ms() const { return context_->commit_clock.get_time_ms(); }

void ShardChanges::advance_clock(uint64_t wall_time_ms) {
  // Commit times are positive, so that a resolved time can precede them.
  source_.last_version = std::max(source_.last_version, std::max<uint64_t>(wall_time_ms, 1)
                                                            << version_counter_bit_count);
}

uint64_t ShardChanges::assign_version(const kv::CommandFields& fields) {
  advance_clock(fields.wall_time_ms.value_or(0));
  return ++source_.last_version;
}

std::string_view ShardChanges::find_previous_properties(const EdgeId& edge,
                                                        const kv::CommandFields& fields) const {
  for (const RecentProperties* recent : {&source_.recent_properties, &source_.older_properties}) {
    if (const auto element = recent->find(edge); element != recent->end()) return element->second;
  }
  return fields.previous_value;
}

std::string ShardChanges::take_previous_properties(const EdgeId& edge,
                                                   const kv::CommandFields& fields) {
  std::string properties(find_previous_properties(edge, fields));
  source_.recent_properties.erase(edge);
  source_.older_properties.erase(edge);
  return properties;
}

void ShardChanges::begin_change(IntentRecord& intent, const kv::CommandFields& fields) {
  // A repair only makes the links follow the index entry, which the stream has shown.
  if (!is_enabled_ || intent.is_repair) return;
  intent.change_version = assign_version(fields);
  const std::string previous = take_previous_properties(intent.edge, fields);
  const ChangeDetails details{fields.origin, intent.is_add ? fields.properties.value_or("") : "",
                              intent.is_add ? "" : std::string_view(previous)};
  if (!details.value.empty() || !details.previous_value.empty()) {
    intent.change_details = std::make_shared<const std::string>(details.encode_details());
  } else if (!details.origin.empty()) {
    if (!origin_details_ || ChangeDetails::parse_details(*origin_details_) != details) {
      origin_details_ = std::make_shared<const std::string>(details.encode_details());
    }
    intent.change_details = origin_details_;
  }
}

void ShardChanges::record_change(const IntentRecord& intent) {
  add_record({intent.is_add ? ChangeOperation::Add : ChangeOperation::Remove, intent.change_version,
              intent.edge, intent.time_ms,
              intent.change_details ? *intent.change_details : std::string_view()});
}

void ShardChanges::record_update(const EdgeId& edge, uint64_t time_ms,
                                 const kv::CommandFields& fields) {
  if (!is_enabled_) return;
  const std::string_view properties = fields.properties.value_or("");
  // Only recorded updates become recent properties, so the outbox's limit bounds those too.
  if (properties == find_previous_properties(edge, fields)) return;
  const std::string previous = take_previous_properties(edge, fields);
  source_.recent_properties[edge] = properties;
  add_record({ChangeOperation::Update, assign_version(fields), edge, time_ms,
              ChangeDetails{fields.origin, properties, previous}.encode_details()});
}

void ShardChanges::record_write(const kv::KeyValueCommand& command) {
  if (!is_enabled_) return;
  const bool is_deletion = command.header.action == kv::KeyValueAction::Delete;
  const std::string_view value =
      is_deletion ? "" : command.stored_value.substr(kv::value_marker_size_bytes);
  ChangeRecord record{is_deletion ? ChangeOperation::Delete : ChangeOperation::Put};
  ChangeDetails details{.value = value, .key = command.key.substr(1)};
  if (command.header.action == kv::KeyValueAction::Announce) {
    ByteReader input(value);
    record = ChangeRecord::read_record(input);
    details = ChangeDetails::parse_details(record.details);
  }
  details.origin = command.fields.origin;
  const std::string encoded_details = details.encode_details();
  record.details = encoded_details;
  record.version = assign_version(command.fields);
  add_record(record);
}

void ShardChanges::add_record(const ChangeRecord& record) {
  const size_t size_bytes = source_.outbox.add_record(record);
  outbox_bytes_ += size_bytes;
  totals_->outbox_bytes += size_bytes;
  if (shipper_ && is_outbox_filling()) shipper_->expedite_cycle();
}

void ShardChanges::update_outbox_size() {
  totals_->outbox_bytes -= std::exchange(outbox_bytes_, source_.outbox.count_bytes());
  totals_->outbox_bytes += outbox_bytes_;
}

bool ShardChanges::exceeds_outbox_share(size_t divisor) const {
  if (outbox_bytes_ < min_refusing_outbox_bytes) return false;
  const ReactorContext& common = context_->common;
  return totals_->outbox_bytes * common.reactor_count >= common.options.write_state_bytes / divisor;
}

absl::Status ShardChanges::admit_write(bool is_removal) const {
  if (!exceeds_outbox_share(is_removal ? 2 : 4)) return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("shard {} has {} bytes of changes that the change stream has not stored yet",
                  shard_.get_descriptor().id, outbox_bytes_));
}

std::optional<uint64_t> ShardChanges::compute_resolved_time_ms() const {
  uint64_t min_version = source_.last_version;
  if (intents_ != nullptr && !intents_->empty()) {
    for (const Intent* intent : intents_->list_intents()) {
      if (intent->change_version != 0) {
        min_version = std::min(min_version, intent->change_version);
      } else if (intent->records.index_entry && !intent->is_repair) {
        return std::nullopt;
      }
    }
  }
  return std::max<uint64_t>(get_commit_time_ms(min_version), 1) - 1;
}

// The shard can have shipped records that it has lost, or lost records that its partitions have
// acknowledged. The new lineage tells the former to their partitions.
void ShardChanges::record_loss(uint64_t loss_id) {
  is_loss_unapplied_ = false;
  source_.loss_id = loss_id;
  if (!is_enabled_) return;
  for (ChangePartition& partition : partitions_) partition.start_epoch(loss_id);
  start_recording();
  update_leader_roles();
}

void ShardChanges::adopt_retention(const ChangeRetention& retention) {
  if (retention <= source_.retention) return;
  if (std::exchange(source_.retention, retention).generation == retention.generation) return;
  set_enabled(retention.is_enabled());
  shipper_.reset();
  keeper_.reset();
  // The clock starts again too, which ends the effect of a wall clock that was far ahead.
  source_ = {retention, source_.loss_id};
  if (intents_ != nullptr) {
    for (Intent* intent : intents_->list_intents()) {
      intent->change_version = 0;
      intent->change_details.reset();
    }
  }
  update_outbox_size();
  for (ChangePartition& partition : partitions_) partition.stop_recording();
  is_enabled_ ? start_recording() : remove_unused_partitions();
}

void ShardChanges::start_recording() {
  const KeyRange& range = shard_.get_descriptor().range;
  source_.outbox.reset_queues(range, source_.loss_id);
  update_outbox_size();
  for (PartitionIndex index = 0; index < change_partition_count; ++index) {
    if (!range.contains(get_storage_range(index).start)) continue;
    ChangePartition* partition = find_partition(index);
    if (partition == nullptr) partition = &partitions_.emplace_back(ChangePartition::State{index});
    if (partition->is_recording()) continue;
    // After a loss, the shard can start one generation for a second time.
    partition->start_recording(mix_bits(source_.loss_id) + source_.retention.generation,
                               shard_.get_shard_time());
  }
}

void ShardChanges::apply_command(std::string_view command, const kv::Responder* responder,
                                 storage::MutationBatch& batch) {
  switch (const ChangeMessageKind kind = get_change_message_kind(command)) {
    case ChangeMessageKind::Configure:
      adopt_retention(parse_change_message<ConfigureCommand>(command).retention);
      if (is_serving_) --configuration_count_;
      if (responder != nullptr) send_retention(*responder);
      return update_leader_roles();
    case ChangeMessageKind::Ship:
      apply_shipment(parse_change_message<Shipment>(command), batch);
      if (responder != nullptr) shard_.send_reply(*responder, encode(source_.retention));
      return;
    case ChangeMessageKind::Advance:
      return apply_advance(parse_change_message<AdvanceCommand>(command), batch);
    case ChangeMessageKind::Expire:
      return apply_expiry(parse_change_message<ExpireCommand>(command), batch);
    default:
      // A replica that skipped a command of a later release would diverge.
      fail_check(__FILE__, __LINE__, "unknown change command {}", static_cast<int>(kind));
  }
}

void ShardChanges::apply_advance(const AdvanceCommand& command, storage::MutationBatch& batch) {
  if (command.generation != source_.retention.generation) return;
  advance_clock(command.wall_time_ms);
  for (Outbox::Queue& queue : source_.outbox.queues) {
    uint64_t& time_ms = queue.range.complete_from_ms;
    if (time_ms == SourceRange::unknown_time_ms)
      time_ms = get_commit_time_ms(source_.last_version) + 1;
  }
  for (const OutboxTrim& trim : command.trims) source_.outbox.trim_queue(trim);
  update_outbox_size();
  source_.older_properties = std::exchange(source_.recent_properties, {});
  for (ChangePartition& partition : partitions_) {
    partition.advance_age(shard_.get_shard_time(), batch);
    partition.drop_expired_records(source_.retention);
  }
  if (shipper_) shipper_->ship_queues();
}

void ShardChanges::apply_shipment(const Shipment& shipment, storage::MutationBatch& batch) {
  ChangePartition* partition = find_partition(shipment.range.partition);
  if (partition == nullptr || shipment.retention.generation != source_.retention.generation) return;
  partition->apply_shipment(shipment, get_segment_size_bytes(source_.retention),
                            shard_.get_shard_time(), batch);
}

void ShardChanges::apply_expiry(const ExpireCommand& command, storage::MutationBatch& batch) {
  if (ChangePartition* partition = find_partition(command.partition)) {
    partition->expire_records(command, batch);
    partition->drop_expired_records(source_.retention);
  }
  remove_unused_partitions();
  update_leader_roles();
}

void ShardChanges::remove_unused_partitions() {
  std::erase_if(partitions_, [](const ChangePartition& partition) {
    return !partition.is_recording() && !partition.has_dropped_rows();
  });
}

ChangePartition* ShardChanges::find_partition(PartitionIndex index) {
  for (ChangePartition& partition : partitions_) {
    if (partition.get_state().index == index) return &partition;
  }
  return nullptr;
}

std::string ShardChanges::save_state() const {
  if (source_.retention == ChangeRetention{} && source_.loss_id == 0) return "";
  SavedState saved{source_};
  for (const ChangePartition& partition : partitions_)
    saved.partitions.push_back(partition.get_state());
  return encode(saved);
}

void ShardChanges::load_state(std::string_view bytes) {
  if (bytes.empty()) return;
  auto saved = decode_trusted<SavedState>(bytes);
  source_ = std::move(saved.source);
  for (ChangePartition::State& state : saved.partitions) partitions_.emplace_back(std::move(state));
  set_enabled(source_.retention.is_enabled());
  update_outbox_size();
}

// No command is unapplied at a split or a merge, so the recent properties are in the rows.
void ShardChanges::split(std::string_view key, kv::ChangeRecorder& right) {
  auto& other = static_cast<ShardChanges&>(right);
  source_.recent_properties = source_.older_properties = {};
  other.source_ = {source_.retention, source_.loss_id, source_.last_version,
                   source_.outbox.split_at(key)};
  other.set_enabled(is_enabled_);
  for (ChangePartition& partition : std::exchange(partitions_, {})) {
    const bool is_left = get_storage_range(partition.get_state().index).start < key;
    (is_left ? partitions_ : other.partitions_).push_back(std::move(partition));
  }
  update_outbox_size();
  other.update_outbox_size();
}

void ShardChanges::merge(kv::ChangeRecorder& right) {
  auto& other = static_cast<ShardChanges&>(right);
  adopt_retention(other.source_.retention);
  other.adopt_retention(source_.retention);
  if (source_.loss_id != other.source_.loss_id) {
    source_.loss_id = mix_bits(source_.loss_id + 1) + other.source_.loss_id;
  }
  source_.last_version = std::max(source_.last_version, other.source_.last_version);
  source_.outbox.append_outbox(other.source_.outbox);
  source_.recent_properties = source_.older_properties = {};
  partitions_.insert(partitions_.end(), other.partitions_.begin(), other.partitions_.end());
  update_outbox_size();
}

void ShardChanges::start_serving() {
  is_serving_ = true;
  is_loss_unapplied_ = shard_.has_unrecorded_loss();
  update_leader_roles();
}

void ShardChanges::stop_serving() {
  is_serving_ = false;
  configuration_count_ = 0;
  update_leader_roles();
}

void ShardChanges::update_leader_roles() {
  if (!is_serving_) shipper_.reset();
  if (!is_serving_ || partitions_.empty()) keeper_.reset();
  if (!is_serving_) return;
  if (is_enabled_ && !shipper_) shipper_ = std::make_unique<ChangeShipper>(*this, context_->common);
  if (!partitions_.empty() && !keeper_) {
    keeper_ = std::make_unique<PartitionKeeper>(*this, context_->common);
  }
}

void ShardChanges::send_retention(const kv::Responder& responder) {
  shard_.send_reply(responder,
                    encode(ConfigureReply{source_.retention, shard_.get_descriptor().range.end,
                                          get_commit_time_ms(source_.last_version)}));
}

void ShardChanges::propose_retention(const ChangeRetention& retention,
                                     const kv::Responder* responder) {
  ++configuration_count_;
  shard_.propose_command(
      format_change_message(ChangeMessageKind::Configure, ConfigureCommand{retention}), responder);
}

void ShardChanges::offer_retention(const ChangeRetention& retention) {
  if (retention > source_.retention) propose_retention(retention, nullptr);
}

void ShardChanges::receive_write(const kv::Request& request) {
  if (get_change_message_kind(request.payload) == ChangeMessageKind::Configure) {
    return propose_retention(parse_change_message<ConfigureCommand>(request.payload).retention,
                             &request.responder);
  }
  offer_retention(parse_change_message<Shipment>(request.payload).retention);
  shard_.propose_command(request.payload, &request.responder);
}

kv::Progress ShardChanges::execute_read(const kv::Request& request) {
  if (is_loss_unapplied_) return kv::Progress::Blocked;
  const auto execute = [&]<typename Read, typename Reply>(std::optional<Reply> (
                           ChangePartition::*method)(const Read&, storage::RowReader&) const) {
    const auto read = parse_change_message<Read>(request.payload);
    const std::optional<Reply> reply =
        is_enabled_ ? (find_partition(read.partition)->*method)(read, shard_.get_rows())
                    : Reply{PartitionStatus::Disabled};
    if (!reply) return kv::Progress::Blocked;
    shard_.send_reply(request.responder, encode(*reply));
    return kv::Progress::Done;
  };
  const ChangeMessageKind kind = get_change_message_kind(request.payload);
  if (kind == ChangeMessageKind::Read) return execute(&ChangePartition::read_page);
  if (kind == ChangeMessageKind::Locate) return execute(&ChangePartition::locate_start);
  send_retention(request.responder);
  return kv::Progress::Done;
}

}  // namespace hivegraph::graph
