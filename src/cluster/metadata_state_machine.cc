#include "cluster/metadata_state_machine.h"

#include "base/codec.h"
#include "cluster/metadata.h"

namespace hivegraph::cluster {
namespace {

class MetadataStateMachine final : public kv::StateMachine {
 public:
  explicit MetadataStateMachine(kv::Shard& shard) : shard_(shard) {}

  void prefetch_commands(std::span<const std::string_view> /*commands*/) override {}

  kv::Progress apply_command(std::string_view command, const kv::Responder* responder) override {
    // Versions follow the shard time, so that none is reused after `shard recover` lost entries.
    const absl::Status status =
        metadata_.apply_update(decode_trusted<MetadataUpdate>(command),
                               shard_.get_shard_time().time_since_epoch().count());
    if (!responder) return kv::Progress::Done;
    if (status.ok()) {
      shard_.send_reply(*responder, {});
    } else {
      shard_.send_error(*responder, status);
    }
    return kv::Progress::Done;
  }

  absl::Cord save_state() override {
    if (saved_version_ != metadata_.get_version()) {
      saved_version_ = metadata_.get_version();
      saved_state_ = encode(metadata_.list_all_changes());
    }
    return saved_state_;
  }

  void load_state(std::string_view state) override {
    if (state.empty()) return;
    const auto page = decode_trusted<ChangePage>(state);
    for (const auto& change : page.changes) metadata_.apply_change(change);
  }

  kv::Progress execute_read(const kv::Request& request) override {
    if (metadata_.get_version() == 0) {
      shard_.send_error(request.responder, absl::NotFoundError("the metadata shard is empty"));
    } else {
      const auto after_version = decode_trusted<MetadataVersion>(request.payload);
      shard_.send_reply(request.responder, encode(metadata_.list_changes(after_version)));
    }
    return kv::Progress::Done;
  }

  void receive_write(const kv::Request& request) override {
    shard_.propose_command(request.payload, &request.responder);
  }

  std::string choose_split_key(std::string_view /*key*/) override { return {}; }

  kv::Progress split(std::string_view /*key*/, kv::StateMachine& /*right*/) override {
    fail_check(__FILE__, __LINE__, "the metadata shard has no permitted split key");
  }

  kv::Progress merge(kv::StateMachine& /*right*/) override {
    fail_check(__FILE__, __LINE__, "the metadata key space has only one shard");
  }

 private:
  kv::Shard& shard_;
  Metadata metadata_;
  std::optional<MetadataVersion> saved_version_;
  absl::Cord saved_state_;
};

}  // namespace

std::unique_ptr<kv::StateMachine> create_metadata_state_machine(kv::Shard& shard) {
  return std::make_unique<MetadataStateMachine>(shard);
}

}  // namespace hivegraph::cluster
