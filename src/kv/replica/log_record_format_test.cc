#include "kv/replica/log_record_format.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/codec.h"

namespace hivegraph::kv {
namespace {

LogRecord make_record() {
  return {.name = {ShardId{0x11}, ReplicaId{2}, Lane{3}},
          .log_sequence = 300,
          .hard_state = {.term = 5, .vote = ReplicaId{1}},
          .commit_index = 7,
          .entries = {{{5, 9}, raft::EntryKind::Command, raft::Payload("ab")}}};
}

// Returns the records in `bytes` in the encoding of base/codec.h, or the error message.
std::string encode_records(std::string_view bytes) {
  std::string output;
  const absl::Status status = visit_log_records(bytes, [&](const LogRecord& record) {
    output += encode(record);
    return absl::OkStatus();
  });
  return status.ok() ? output : std::string(status.message());
}

TEST(LogRecordFormatTest, StoredBytesAreStable) {
  ByteBuffer bytes;
  append_log_record(bytes, make_record());
  EXPECT_EQ(absl::BytesToHexString(std::string(bytes.view())),
            "0000000011000000000000000203ac020501070001000201036162");
}

TEST(LogRecordFormatTest, ReadsItsRecordsAndRefusesATruncatedOrUnknownOne) {
  LogRecord quarantined = make_record();
  quarantined.hard_state.is_quarantined = true;
  quarantined.hard_state.vote_floor = {4, 20};
  quarantined.entries = {{{3, 2}}};
  ByteBuffer bytes;
  append_log_record(bytes, quarantined);
  append_log_record(bytes, make_record());
  const std::string expected = encode(quarantined) + encode(make_record());
  EXPECT_EQ(encode_records(bytes.view()), expected);
  EXPECT_EQ(encode_records(expected), "the log holds a record of an unknown format");
  EXPECT_EQ(encode_records(bytes.view().substr(0, bytes.size() - 1)),
            "the log holds a malformed record");
}

}  // namespace
}  // namespace hivegraph::kv
