// The store with real threads, files and asynchronous reads.
#include <gtest/gtest.h>

#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"
#include "slices/slice_store.h"
#include "slices/testing/rows.h"

namespace hivegraph::slices::testing {
namespace {

constexpr ShardId shard_id{1};
constexpr uint64_t list_count = 20'000;

Task<absl::Status> write_lists(Reactor& reactor, SliceStore& store) {
  ShardRows& shard = store.create_shard(shard_id, {}, {"", "\xff"});
  for (uint64_t list = 0; list < list_count; ++list) {
    storage::MutationBatch batch;
    for (uint64_t link = 0; link < 5; ++link) {
      batch.put_row(RowFamily::Packed, create_prefix(list) + create_suffix(link, list));
    }
    shard.apply_batch(batch);
    while (store.is_checkpoint_due() || store.is_overloaded()) {
      CO_RETURN_IF_ERROR(co_await store.write_checkpoint([] { return CheckpointState{}; }));
      co_await sleep_for(reactor, 1ms);
    }
  }
  co_return co_await store.write_checkpoint([] { return CheckpointState{}; });
}

Task<absl::Status> check_lists(Reactor& /*reactor*/, SliceStore& store) {
  ShardRows& shard = *store.find_shard(shard_id);
  for (uint64_t list = 0; list < list_count; list += 3) {
    const std::string prefix = create_prefix(list);
    ByteBuffer output;
    while (!shard.read_rows({prefix, min_suffix, max_suffix}, KeyOrder::Descending, 2, output)) {
      if (shard.is_damaged()) co_return absl::DataLossError("the shard is damaged");
      co_await await_callback([&](auto on_done) { shard.wait_for_load(std::move(on_done)); });
    }
    EXPECT_EQ(output.view(), create_suffix(4, list) + create_suffix(3, list));
  }
  EXPECT_GT(store.get_metrics().loaded_page_count, 100);
  co_return absl::OkStatus();
}

absl::Status run_with_store(const std::string& path,
                            Task<absl::Status> (*run_scenario)(Reactor&, SliceStore&)) {
  ASSIGN_OR_RETURN(const auto runtime, create_system_runtime({}));
  ASSIGN_OR_RETURN(const auto directory, SliceDirectory::open(*runtime, {.path = path}));
  Reactor& reactor = runtime->get_reactor(0);
  SliceStore store(reactor, *directory,
                   {.memory_bytes = 4 * mebibyte, .min_delta_budget_bytes = 256 * kibibyte});
  reactor.post([&] {
    spawn_task(run_scenario(reactor, store),
               [&](const absl::Status& status) { runtime->request_stop(status); });
  });
  return runtime->run();
}

TEST(SliceSystemRuntimeTest, ReadsRowsAfterRestartAndDetectsDamagedPages) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("slices");
  ASSERT_EQ(run_with_store(path, write_lists), absl::OkStatus());
  ASSERT_EQ(run_with_store(path, check_lists), absl::OkStatus());

  FileSystem& file_system = get_system_file_system();
  const auto names = file_system.list_directory(path);
  for (const std::string& name : names.value()) {
    if (!name.ends_with(".base")) continue;
    const std::string file_path = fmt::format("{}/{}", path, name);
    std::string content = file_system.read_file(file_path).value();
    content[100] ^= 1;
    ASSERT_EQ(file_system.write_file(file_path, content), absl::OkStatus());
  }
  EXPECT_TRUE(absl::IsDataLoss(run_with_store(path, check_lists)));
}

}  // namespace
}  // namespace hivegraph::slices::testing
