#include "rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "rpc/history_checker.h"

namespace hivegraph::rpc {
namespace {

constexpr Duration handshake_timeout = 2500ms;

template <FixedWidth T>
std::span<char> get_writable_bytes(T& value) {
  return {reinterpret_cast<char*>(&value), sizeof(T)};
}

// Checks that the sender of `hello` can run in the cluster of the sender of `member`.
absl::Status validate_support(const Hello& hello, const Hello& member) {
  if (member.cluster_version == 0) return absl::OkStatus();
  return hello.supported_versions.validate_version(member.cluster_version,
                                                   "node " + hello.get_address());
}

}  // namespace

Handshake::Handshake(LocalNode& local, Callback<absl::StatusOr<AuthenticatedStream>> on_done,
                     const HistoryChecker* history_checker)
    : local_(local),
      history_checker_(history_checker),
      on_done_(std::move(on_done)),
      timer_(local.get_control_reactor().create_timer(
          [this] { fail(absl::UnavailableError("timed out")); })) {}

void Handshake::initiate(const std::string& address, Duration connect_timeout, NodeId expected_node,
                         ConnectionPurpose purpose) {
  is_initiator_ = true;
  receiver_ = expected_node;
  purpose_ = purpose;
  local_.get_control_reactor().get_network().connect(
      address, connect_timeout,
      lifetime_.guard_callback([this](absl::StatusOr<std::unique_ptr<Stream>> stream) {
        if (!stream.ok()) return finish(absl::UnavailableError(stream.status().message()));
        exchange_greetings(*std::move(stream));
      }));
}

void Handshake::accept(std::unique_ptr<Stream> stream) { exchange_greetings(std::move(stream)); }

void Handshake::exchange_bytes(std::string_view output, std::span<char> input, Step next_step) {
  if (!output.empty()) {
    stream_->write_all(output, [this, input, next_step](const absl::Status& status) {
      if (!status.ok()) return fail(absl::UnavailableError(status.message()));
      exchange_bytes({}, input, next_step);
    });
  } else if (!input.empty()) {
    stream_->read_some(input, [this, input, next_step](const absl::StatusOr<size_t>& size_bytes) {
      if (!size_bytes.ok()) return fail(absl::UnavailableError(size_bytes.status().message()));
      exchange_bytes({}, input.subspan(*size_bytes), next_step);
    });
  } else {
    (this->*next_step)();
  }
}

void Handshake::exchange_greetings(std::unique_ptr<Stream> stream) {
  stream_ = std::move(stream);
  timer_->schedule_after(handshake_timeout);
  local_.get_runtime().generate_secure_random(local_greeting_.nonce);
  exchange_bytes(view_bytes(local_greeting_), get_writable_bytes(remote_greeting_),
                 &Handshake::handle_greeting);
}

void Handshake::handle_greeting() {
  if (remote_greeting_.magic != local_greeting_.magic) {
    return fail(absl::FailedPreconditionError("it does not use the peer protocol"));
  }
  if (remote_greeting_.version != protocol_version) {
    return fail(absl::FailedPreconditionError(fmt::format(
        "the peer protocol version must be {}, got {}; upgrade {} node", protocol_version,
        remote_greeting_.version, remote_greeting_.version < protocol_version ? "that" : "this")));
  }
  if (is_initiator_) {
    prepare_hello();
    exchange_bytes(view_bytes(local_hello_), get_writable_bytes(remote_hello_),
                   &Handshake::complete_exchange);
  } else {
    exchange_bytes({}, get_writable_bytes(remote_hello_), &Handshake::answer_hello);
  }
}

void Handshake::answer_hello() {
  if (is_remote_authentic()) {
    receiver_ = remote_hello_.hello.node;
    purpose_ = remote_hello_.hello.purpose;
    prepare_hello();
  }
  exchange_bytes(view_bytes(local_hello_), {}, &Handshake::complete_exchange);
}

void Handshake::complete_exchange() {
  if (!is_remote_authentic()) return fail(absl::PermissionDeniedError("the peer secrets differ"));
  const Hello& remote = remote_hello_.hello;
  const auto differs = [](NodeId expected, NodeId actual) {
    return expected != NodeId{} && expected != actual;
  };
  if (differs(receiver_, remote.node) || differs(remote.receiver.node, local_.get_options().node)) {
    return fail(absl::UnavailableError("the address now belongs to another node"));
  }
  if (const absl::Status status = validate_versions(); !status.ok()) return fail(status);
  finish(AuthenticatedStream{std::move(stream_), remote});
}

// Both sides evaluate the same two hellos, so they agree on the result.
absl::Status Handshake::validate_versions() const {
  const Hello& local = local_hello_.hello;
  const Hello& remote = remote_hello_.hello;
  RETURN_IF_ERROR(validate_support(local, remote));
  RETURN_IF_ERROR(validate_support(remote, local));
  const auto [local_min, local_max] = local.supported_versions;
  const auto [remote_min, remote_max] = remote.supported_versions;
  if (local_min <= remote_max && remote_min <= local_max) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("it supports cluster versions {} to {}, and this node {} to {}", remote_min,
                  remote_max, local_min, local_max));
}

void Handshake::prepare_hello() {
  Hello& hello = local_hello_.hello;
  hello = {.node = local_.get_options().node,
           .incarnation = local_.get_incarnation(),
           .start_position = local_.get_start_position(),
           .generation = local_.get_options().generation,
           .reactor_count = local_.get_runtime().get_reactor_count(),
           .supported_versions = local_.get_options().supported_versions,
           .cluster_version = local_.get_cluster_version(),
           .stamp = local_.create_stamp(local_.get_control_reactor()),
           .purpose = purpose_,
           .receiver = local_.get_peer_record(receiver_)};
  if (hello.cluster_version != 0) {
    hello.recovery_level = local_.get_options().get_recovery_level(
        history_checker_ ? history_checker_->get_recovery_level(receiver_) : 0);
  }
  local_.get_options().advertised_address.copy(hello.address.data(), max_address_length);
  if (history_checker_) hello.history = history_checker_->create_report(receiver_);
  local_hello_.signature = compute_signature(hello, is_initiator_);
  has_sent_hello_ = true;
}

Handshake::Signature Handshake::compute_signature(const Hello& hello,
                                                  bool is_from_initiator) const {
  ByteBuffer transcript;
  transcript.append_value(static_cast<uint8_t>(is_from_initiator));
  transcript.append_value(is_initiator_ ? local_greeting_ : remote_greeting_);
  transcript.append_value(is_initiator_ ? remote_greeting_ : local_greeting_);
  transcript.append_value(hello);
  const std::string& secret = local_.get_options().peer_secret;
  Signature signature;
  const unsigned char* result = HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                                     reinterpret_cast<unsigned char*>(transcript.data()),
                                     transcript.size(), signature.data(), nullptr);
  HIVEGRAPH_CHECK(result != nullptr, "HMAC-SHA256 is unavailable");
  return signature;
}

bool Handshake::is_remote_authentic() const {
  const Signature expected = compute_signature(remote_hello_.hello, !is_initiator_);
  return CRYPTO_memcmp(expected.data(), remote_hello_.signature.data(), expected.size()) == 0;
}

void Handshake::fail(const absl::Status& status) {
  finish(absl::Status(status.code(),
                      fmt::format("handshake with {} failed: {}", stream_->get_remote_address(),
                                  std::string(status.message()))));
}

void Handshake::finish(absl::StatusOr<AuthenticatedStream> result) {
  timer_->cancel();
  stream_.reset();
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace hivegraph::rpc
