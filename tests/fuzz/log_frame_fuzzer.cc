// Log frames and records: a damaged frame must never be decoded to another payload.
#include "base/codec.h"
#include "kv/replica/log_record_format.h"
#include "storage/log/frame.h"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size_bytes) {
  using namespace hivegraph;
  constexpr size_t segment_size_bytes = 4 * File::alignment_bytes;
  constexpr storage::FrameLocation location{.segment_number = 2};
  ByteReader reader({data, size_bytes});
  const size_t damage_offset = reader.read_value<uint16_t>() % segment_size_bytes;
  const std::string_view damage =
      reader.read_string().substr(0, segment_size_bytes - damage_offset);
  const std::string_view payload =
      reader.get_remaining().substr(0, storage::get_payload_capacity(segment_size_bytes));
  kv::visit_log_records(payload, [](const kv::LogRecord&) {
    return absl::OkStatus();
  }).IgnoreError();
  decode<kv::ReplicaRecord>(payload).IgnoreError();

  std::string segment(segment_size_bytes, '\0');
  storage::encode_frame(location, {.payload_size_bytes = static_cast<uint32_t>(payload.size())},
                        payload, segment);
  store_bytes(&segment[damage_offset], damage);
  storage::contains_frame_from(location, segment);
  ByteBuffer buffer;
  const storage::DecodedFrame frame = storage::decode_frame(location, segment, buffer);
  HIVEGRAPH_CHECK(
      frame.state == storage::FrameState::Complete ? frame.payload == payload : !damage.empty(),
      "wrong result for {} damaged bytes at offset {}", damage.size(), damage_offset);
  return 0;
}
