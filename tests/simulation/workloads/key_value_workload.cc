#include "simulation/workloads/key_value_workload.h"

#include "simulation/workloads/payload.h"

namespace hivegraph::simulation {
namespace {

using enum kv::KeyValueOperation;

Operation describe_write(const kv::KeyValueWrite& write, bool is_applied) {
  Operation operation{.name = "put"};
  if (write.operation == PutIfAbsent) {
    operation = {"put if absent", expect_presence(!is_applied)};
  } else if (write.operation == CompareAndSwap) {
    operation = {"compare and swap", expect_value(parse_payload(write.expected_value), is_applied)};
  } else if (write.operation == Delete) {
    operation = {"delete", expect_presence(is_applied)};
  }
  if (is_applied) operation.new_value = parse_payload(write.value);
  return operation;
}

}  // namespace

KeyValueWorkload::KeyValueWorkload(SimulatedCluster& cluster) : cluster_(cluster) {
  constexpr int key_count = 12;
  for (int index = 0; index < key_count; ++index) keys_.push_back({fmt::format("key{:02}", index)});
}

Task<> KeyValueWorkload::write_key(TrackedKey& key) {
  const auto operation = draw_choice(cluster_, {Put, PutIfAbsent, CompareAndSwap, Delete});
  const uint64_t number = operation == Delete ? absent_value : draw_payload_number(cluster_);
  const std::string value = format_payload(number);
  const std::string expected_value = format_payload(key.last_written_value);
  const kv::KeyValueWrite write{operation, key.name, value, expected_value};
  const auto outcome = co_await cluster_.send_data_request<bool>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.key_value.write_value(write, deadline, std::move(on_done));
      },
      {.full = operation != Delete});
  key.history.record_outcome(outcome, describe_write(write, outcome.result.value_or(true)));
  if (outcome.result.value_or(false) && operation != Delete) key.last_written_value = number;
}

Task<> KeyValueWorkload::read_key(TrackedKey& key) {
  const auto outcome = co_await cluster_.send_data_request<uint64_t>(
      [&](Services& services, MonotonicTime deadline, auto on_done) {
        services.key_value.get_value(key.name, deadline,
                                     convert_result(std::move(on_done), [](const auto& value) {
                                       return parse_payload(value.value_or(""));
                                     }));
      });
  if (!outcome.result.ok()) co_return;
  key.history.record_outcome(outcome, {"get", expect_value(*outcome.result)});
}

Task<> KeyValueWorkload::scan_keys() {
  const auto limit = draw_choice<size_t>(cluster_, {3, keys_.size() + 1, keys_.size() + 1});
  std::string start_key;
  for (auto key = keys_.begin(); key != keys_.end();) {
    const auto outcome = co_await cluster_.send_data_request<kv::KeyValueService::Rows>(
        [&](Services& services, MonotonicTime deadline, auto on_done) {
          services.key_value.scan_range(start_key, "key~", limit, deadline, std::move(on_done));
        });
    if (!outcome.result.ok()) co_return;
    const kv::KeyValueService::Rows& rows = *outcome.result;
    auto row = rows.begin();
    for (; key != keys_.end() && (row != rows.end() || rows.size() < limit); ++key) {
      const bool is_present = row != rows.end() && row->first == key->name;
      const uint64_t value = is_present ? parse_payload((row++)->second) : absent_value;
      key->history.record_outcome(outcome, {"scan", expect_value(value)});
      start_key = key->name + '\0';
    }
    HIVEGRAPH_CHECK(row == rows.end(), "key '{}' is repeated, out of order or unknown", row->first);
  }
}

}  // namespace hivegraph::simulation
