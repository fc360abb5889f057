#include "cluster/metadata_state_machine.h"

#include "base/codec.h"
#include "cluster/metadata.h"
#include "cluster/name_registry.h"

namespace hivegraph::cluster {
namespace {

constexpr size_t loaded_changes_per_step = 512;

// An encoded ChangePage that grows at its end. It keeps the changes that are superseded later.
class EncodedChanges {
 public:
  // Appends up to `max_count` of the changes that it lacks, and returns their number.
  size_t append_changes(const Metadata& metadata, size_t max_count) {
    const ChangePage page = metadata.list_changes(version_, max_count);
    ByteBuffer output;
    for (const auto& change : page.changes) {
      append_encoded(output, change);
      version_ = change->version;
    }
    changes_.Append({output.data(), output.size()});
    change_count_ += page.changes.size();
    return page.changes.size();
  }

  // Adds what base/codec.h writes around the elements of ChangePage::changes.
  absl::Cord create_page() const {
    const std::string count = encode(change_count_);
    const std::string has_more = encode(false);
    const auto size_bytes = static_cast<uint32_t>(count.size() + changes_.size() + has_more.size());
    absl::Cord page = changes_;
    page.Prepend(encode(size_bytes) + count);
    page.Append(has_more);
    return page;
  }

 private:
  absl::Cord changes_;
  uint32_t change_count_ = 0;
  MetadataVersion version_ = 0;
};

class MetadataStateMachine final : public kv::StateMachine {
 public:
  explicit MetadataStateMachine(kv::Shard& shard)
      : shard_(shard),
        load_timer_(
            shard.get_reactor().create_timer([this] { load_changes(loaded_changes_per_step); })) {}

  void apply_command(std::string_view command, const kv::Responder* responder,
                     storage::MutationBatch& /*batch*/) override {
    // Versions follow the shard time, so that none is reused after `shard recover` lost entries.
    const MetadataVersion min_version = shard_.get_shard_time().time_since_epoch().count();
    if (load_ && !responder) {
      load_->later_commands.emplace_back(command, min_version);
      return;
    }
    load_changes();
    const absl::Status status = apply_update(command, min_version);
    if (!responder) return;
    if (status.ok()) {
      shard_.send_reply(*responder, {});
    } else {
      shard_.send_error(*responder, status);
    }
  }

  absl::Cord save_state() override {
    if (load_ && load_->later_commands.empty()) return absl::Cord(load_->state);
    load_changes();
    return state_.create_page();
  }

  void load_state(std::string_view state) override {
    if (state.empty()) return;
    load_ = std::make_unique<Load>(std::string(state));
    load_changes(loaded_changes_per_step);
  }

  kv::Progress execute_read(const kv::Request& request) override {
    load_changes();
    if (metadata_.get_version() == 0) {
      shard_.send_error(request.responder, absl::NotFoundError("the metadata shard is empty"));
    } else {
      const auto after_version = decode_trusted<MetadataVersion>(request.payload);
      ChangePage page = metadata_.list_changes(after_version);
      page.name_fingerprint = compute_name_fingerprint(metadata_.get_settings());
      shard_.send_reply(request.responder, encode(page));
    }
    return kv::Progress::Done;
  }

  void receive_write(const kv::Request& request) override {
    shard_.propose_command(request.payload, &request.responder);
  }

  KeyRange get_dependent_range(const KeyRange& /*range*/) const override {
    return kv::get_key_space_range(metadata_key_prefix);
  }

  std::string choose_split_key(std::string_view /*key*/) override { return {}; }

  void split(std::string_view /*key*/, kv::StateMachine& /*right*/) override {
    fail_check(__FILE__, __LINE__, "the metadata shard has no permitted split key");
  }

  void merge(kv::StateMachine& /*right*/) override {
    fail_check(__FILE__, __LINE__, "the metadata key space has only one shard");
  }

 private:
  // An encoded ChangePage that is applied in short steps, unless its result is needed earlier.
  struct Load {
    std::string state;
    ByteReader input{ByteReader(state).read_string()};
    uint32_t remaining_count = input.read_value<uint32_t>();
    std::vector<std::pair<std::string, MetadataVersion>> later_commands;
  };

  void load_changes(size_t max_count = SIZE_MAX) {
    if (!load_) return;
    for (; max_count > 0 && load_->remaining_count > 0; --max_count, --load_->remaining_count) {
      std::shared_ptr<const MetadataChange> change;
      read_encoded(load_->input, change);
      HIVEGRAPH_CHECK(load_->input.ok() && change, "malformed state of the metadata shard");
      metadata_.apply_change(change);
    }
    state_.append_changes(metadata_, SIZE_MAX);
    if (load_->remaining_count > 0) return load_timer_->schedule_after(0s);
    const std::unique_ptr<Load> load = std::move(load_);
    for (const auto& [command, min_version] : load->later_commands) {
      apply_update(command, min_version).IgnoreError();
    }
  }

  absl::Status apply_update(std::string_view command, MetadataVersion min_version) {
    absl::Status status =
        metadata_.apply_update(decode_trusted<MetadataUpdate>(command), min_version);
    encode_changes();
    return status;
  }

  // The next state is built faster than the current one grows, and replaces it once complete. That
  // bounds the superseded changes without a step that encodes the whole directory.
  void encode_changes() {
    const size_t max_count = 4 * state_.append_changes(metadata_, SIZE_MAX);
    if (next_state_.append_changes(metadata_, max_count) < max_count) {
      state_ = std::exchange(next_state_, {});
    }
  }

  kv::Shard& shard_;
  Metadata metadata_;
  EncodedChanges state_;
  EncodedChanges next_state_;
  std::unique_ptr<Load> load_;
  std::unique_ptr<Timer> load_timer_;
};

}  // namespace

std::unique_ptr<kv::StateMachine> create_metadata_state_machine(kv::Shard& shard) {
  return std::make_unique<MetadataStateMachine>(shard);
}

}  // namespace hivegraph::cluster
