#include "legacy/key_value_commands.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "kv/key_value_service.h"
#include "kv/persistence/detached_shard.h"
#include "legacy/store_formats.h"
#include "simulated_runtime/simulation.h"

namespace hivegraph::kv::legacy {
namespace {

TEST(KeyValueCommandsTest, EachConditionSeesTheEarlierCommandsOfItsEntry) {
  using enum StoredCommand::Operation;
  simulation::Simulation simulation(1);
  simulation::SimulatedRuntime runtime(simulation.add_machine("node"), /*reactor_count=*/1);
  StoreOptions options{.key_spaces = {{user_key_prefix, create_key_value_state_machine}}};
  hivegraph::legacy::add_store_formats({}, options);
  DetachedShard shard(runtime.get_reactor(0), options,
                      {.descriptor = {.range = get_key_space_range(user_key_prefix)}});
  constexpr ClusterTime expiry(2s);
  ByteBuffer body;
  for (const StoredCommand& command :
       std::initializer_list<StoredCommand>{{expiry, 1, {PutIfAbsent, "ka", "refused"}},
                                            {expiry, 2, {CompareAndSwap, "ka", "first", "stored"}},
                                            {expiry, 3, {CompareAndSwap, "ka", "second", "first"}},
                                            {expiry, 4, {Put, "kb", "deleted"}},
                                            {expiry, 5, {Delete, "kb"}},
                                            {expiry, 4, {Put, "kb", "duplicate"}},
                                            {ClusterTime(1ms), 6, {Put, "ka", "expired"}},
                                            {ClusterTime(), 0, {Delete, "ka"}},
                                            {ClusterTime(), 7, {RecordLoss, "ka"}}}) {
    body.append_string(encode(command));
  }
  const raft::Entry entry{
      {1, 2},
      raft::EntryKind::Command,
      format_entry_payload({ClusterTime(1s), PayloadKind::LegacyCommands, body.view()})};

  ASSERT_EQ(shard.apply_entry(entry, std::nullopt), Progress::Blocked);
  shard.add_row("ka", std::string(value_marker_size_bytes, '\0') + "stored");
  ASSERT_EQ(shard.apply_entry(entry, std::nullopt), Progress::Done);

  EXPECT_EQ(
      shard.take_rows(),
      (DetachedRows{{"ka", std::string(value_marker_size_bytes, '\0') + "second"}, {"kb", ""}}));
}

}  // namespace
}  // namespace hivegraph::kv::legacy
