// The bytes of the logged commands. A change of one of them needs a new store version.
#include "graph/shard/commands.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "graph/layout/link_rows.h"

namespace hivegraph::graph {
namespace {

constexpr EdgeRecord record{VertexId{0x11}, VertexId{0x22}, 0x33, 0x44};

void expect_bytes(std::string_view bytes, const std::string& expected_hex) {
  EXPECT_EQ(absl::BytesToHexString(std::string(bytes)),
            absl::StrReplaceAll(expected_hex, {{" ", ""}}));
}

std::string format_command(WriteHeader header, std::string_view properties = "") {
  header.type = EdgeType{7};
  header.edge_count = header.step == WriteStep::ClaimType ? 0 : 1;
  header.sender = 8;
  header.version = 9;
  header.expiry = ClusterTime(10ns);
  const std::string request =
      fmt::format("{}{}{}", view_bytes(header), view_bytes(record), properties);
  ByteBuffer command;
  append_command(WriteCommand(request), /*is_retry=*/true, command);
  return std::string(command.view());
}

const std::string step_suffix =
    " 0900000000000000 0a00000000000000 1100000000000000 2200000000000000 330000000000 0000";

TEST(CommandsTest, BeginHasItsStoredBytes) {
  expect_bytes(format_command({.is_add = 1, .has_properties = 1}, "p"),
               "00 10 0700 01000000 0800000000000000 0900000000000000 0a00000000000000 "
               "1100000000000000 2200000000000000 330000000000 4400 0000000000000000 "
               "00 01000000 70");
  expect_bytes(view_bytes(EdgeObservation{0x55, 1, 0, 0}), "550000000000 0100");
  expect_bytes(view_bytes(EdgeObservation{0, 0, 1, 0}), "000000000000 0200");
  expect_bytes(view_bytes(EdgeObservation{0, 0, 0, 1}), "000000000000 0400");
  expect_bytes(view_bytes(BeginHeader{.is_partial = 1, .is_traced = 1}).substr(0, 2), "00 60");
}

TEST(CommandsTest, ConditionsAndVetoHaveTheirStoredBytes) {
  ByteBuffer suffix;
  suffix.append_string("c");
  suffix.append("p");
  expect_bytes(format_command({.is_add = 1, .has_conditions = 1}, suffix.view())
                   .substr(BeginCommand::get_edge_offset(1)),
               "01 01000000 63 00 01000000 70");
  expect_bytes(format_command({.step = WriteStep::Prepare, .is_add = 1, .is_veto = 1}),
               "01 21 0700 01000000" + step_suffix);
}

TEST(CommandsTest, EachRequestOfABeginHasItsOperation) {
  expect_bytes(format_command({}).substr(0, 2), "00 11");
  expect_bytes(format_command({.is_add = 1, .is_repair = 1}).substr(0, 2), "00 12");
  expect_bytes(format_command({.is_repair = 1}).substr(0, 2), "00 13");
  expect_bytes(format_command({.is_add = 1, .overrides_loss = 1}).substr(0, 2), "00 14");
  expect_bytes(format_command({.overrides_loss = 1}).substr(0, 2), "00 15");
}

TEST(CommandsTest, StepsHaveTheirStoredBytes) {
  using enum WriteStep;
  expect_bytes(format_command({.step = Prepare, .is_add = 1, .is_restore = 1}),
               "01 05 0700 01000000" + step_suffix);
  expect_bytes(format_command({.step = Commit, .is_repair = 1}),
               "02 02 0700 010000 00" + step_suffix);
  expect_bytes(format_command({.step = Query, .overrides_loss = 1}),
               "02 08 0700 010000 01" + step_suffix);
  expect_bytes(format_command({.step = Veto}), "02 00 0700 010000 02" + step_suffix);
  for (int decision = 0;
       const WriteStep step : {Confirm, ExpireRepair, Abort, CancelRestore, Refuse}) {
    expect_bytes(format_command({.step = step}),
                 fmt::format("03 {:02x} 0700 01000000{}", decision++, step_suffix));
  }
  expect_bytes(view_bytes(StepEdge{.is_present = 1}).substr(16), "000000000000 0100");
  expect_bytes(view_bytes(StepEdge{.is_indexed = 1}).substr(16), "000000000000 0200");
}

TEST(CommandsTest, OtherCommandsHaveTheirStoredBytes) {
  LinkSuffix suffix;
  store_suffix(suffix.data(), record.get_forward_link());
  expect_bytes(
      format_index_command({EdgeType{7}, Direction::Out, record.source}, view_bytes(suffix)),
      "05 00 0700 01000000 1100000000000000 ffffffffffcc ffffffffffffffdd");
  expect_bytes(format_command({.step = WriteStep::ClaimType, .is_add = 1}),
               "08 01 0700 00000000 0900000000000000");
  using enum CommandKind;
  expect_bytes(view_bytes(std::array{ConfirmIntents, Seal, Unseal, UpdateLoss, PassCheck}),
               "04 06 07 09 0a");
}

TEST(CommandsTest, RowsHaveTheirStoredBytes) {
  storage::MutationBatch batch;
  const Section index(/*vertex_hash=*/1, EdgeType{7}, SectionKind::Index);
  write_link_row(batch, index, record.get_forward_link(), /*is_present=*/true);
  write_link_row(batch, index.get_sibling(SectionKind::Reverse), max_link, /*is_present=*/false);
  expect_bytes(batch.get_bytes(),
               "00 00 1a00 06000000 67 0000000000000001 0007 00 ffffffffffff ffffffffffffffdd "
               "330000000000 "
               "00 01 1a00 00000000 67 0000000000000001 0007 02 000000000000 0000000000000000");
}

TEST(CommandsDeathTest, UnknownKindAndFieldAreNotSkipped) {
  EXPECT_DEATH(get_command_kind("\xc8"), "unknown command kind 200");
  ByteBuffer fields;
  kv::append_field(fields, kv::CommandField{200}, "value");
  EXPECT_DEATH(kv::parse_fields(fields.view()), "unknown command field 200");
}

}  // namespace
}  // namespace hivegraph::graph
