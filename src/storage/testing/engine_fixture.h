// A RocksDbEngine in a temporary directory, and functions that read an engine.
#pragma once

#include <gmock/gmock.h>
#include <filesystem>
#include <thread>
#include "runtime/system_runtime.h"
#include "runtime/temporary_directory.h"
#include "storage/rocksdb_engine.h"

namespace hivegraph::storage {

namespace fs = std::filesystem;
using Rows = std::vector<std::pair<std::string, std::string>>;

inline std::string make_key(size_t index) { return fmt::format("k{:07}", index); }

inline Rows scan_rows(const EngineSnapshot& snapshot, const KeyRange& range = {"a", "z"}) {
  Rows rows;
  const auto add_row = [&](std::string_view key, std::string_view value) {
    rows.emplace_back(key, value);
    return true;
  };
  EXPECT_EQ(snapshot.scan(range, add_row), absl::OkStatus());
  return rows;
}

inline absl::StatusOr<std::vector<std::string>> read_values(Engine& engine,
                                                            const std::vector<std::string>& keys) {
  std::vector<std::string> values;
  RETURN_IF_ERROR(engine.get_values(std::vector<std::string_view>(keys.begin(), keys.end()),
                                    [&](auto /*key*/, auto value) {
                                      values.emplace_back(value);
                                      return true;
                                    }));
  return values;
}

// Returns nullopt for each key that start_lookup() leaves to get_values().
inline std::vector<std::optional<std::string>> look_up_on_reactor(
    Engine& engine, const std::vector<std::string>& keys) {
  std::vector<std::optional<std::string>> values(keys.size());
  if (keys.empty()) return values;
  const auto runtime = create_system_runtime({.reactor_count = 1}).value();
  size_t finished_count = 0;
  for (size_t index = 0; index < keys.size(); ++index) {
    engine.start_lookup(keys[index], runtime->get_reactor(0), [&, index](auto value) {
      values[index] = value;
      if (++finished_count == keys.size()) runtime->request_stop(absl::OkStatus());
    });
  }
  EXPECT_EQ(runtime->run(), absl::OkStatus());
  return values;
}

// Reads as a cache does.
inline absl::StatusOr<std::vector<std::string>> load_values(Engine& engine,
                                                            const std::vector<std::string>& keys) {
  std::vector<std::string> values;
  for (std::optional<std::string>& value : look_up_on_reactor(engine, keys)) {
    if (!value) {
      ASSIGN_OR_RETURN(const auto single_value, read_values(engine, {keys[values.size()]}));
      value = single_value.at(0);
    }
    values.push_back(*std::move(value));
  }
  return values;
}

class RocksDbEngineTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(reopen_engine(), absl::OkStatus()); }
  // Ends the calls of `get_free_disk_bytes`, which can refer to the fixture.
  void TearDown() override { engine_.reset(); }

  absl::Status reopen_engine(Duration idle_interval = 1h) {
    engine_.reset();
    ASSIGN_OR_RETURN(engine_, open_rocksdb_engine({directory_, 4 * mebibyte, idle_interval}));
    return absl::OkStatus();
  }

  void write_rows(size_t start, size_t end, size_t value_size) {
    const auto batch = engine_->create_batch();
    for (size_t index = start; index < end; ++index) {
      ASSERT_TRUE(batch->put(make_key(index), std::string(value_size, 'v')).ok());
    }
    ASSERT_EQ(batch->commit(), absl::OkStatus());
  }

  bool wait_for_disk_size_below(size_t size_bytes) {
    for (int attempt = 0; attempt < 3000; ++attempt) {
      if (engine_->get_statistics().disk_size_bytes < size_bytes) return true;
      std::this_thread::sleep_for(10ms);
    }
    return false;
  }

  const TemporaryDirectory temporary_directory_;
  const std::string directory_ = temporary_directory_.get_path("engine");
  FileSystem& file_system_ = get_system_file_system();
  std::unique_ptr<RocksDbEngine> engine_;
};

}  // namespace hivegraph::storage
