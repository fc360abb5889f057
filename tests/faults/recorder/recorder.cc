#include "faults/recorder/recorder.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "faults/recorder/workload.h"
#include "simulation/checkers/linearizability.h"

namespace hivegraph::faults {
namespace {

constexpr uint64_t batches_per_abandoned_batch = 1000;
constexpr auto reader_timeout = 200ms;
constexpr auto retry_delay = 20ms;
constexpr uint16_t final_page_limit = 500;
constexpr ptrdiff_t final_batch_size = 100;

// Reads everything but the pages of the hubs.
std::vector<Record> create_final_reads() {
  const DataSet& data = get_data_set();
  std::vector<Record> requests;
  for (uint32_t index = 0; index < data.lists.size(); ++index) {
    if (!data.lists[index].is_hub()) {
      requests.push_back({.action = Action::Page, .subject = index, .limit = final_page_limit});
    }
    if (data.lists[index].kind != ListKind::Keys) {
      requests.push_back({.action = Action::Degree, .subject = index});
    }
  }
  for (uint32_t index = 0; index < data.registers.size(); ++index) {
    requests.push_back({.action = Action::Get, .subject = index});
  }
  return requests;
}

class Recorder {
 public:
  explicit Recorder(const RecorderOptions& options)
      : options_(options.client), history_(options.history_path), workload_(options.seed) {}

  void send_workload(const std::stop_token& stop_token, Role role, uint8_t node_index) {
    RecordingClient client(options_, node_index, history_);
    for (uint64_t batch_count = 1; !stop_token.stop_requested(); ++batch_count) {
      if (!client.ensure_connected()) {
        std::this_thread::sleep_for(retry_delay);
        continue;
      }
      Batch batch = workload_.create_batch(role, node_index);
      if (role == Role::Reader) {
        client.execute_batch(batch, reader_timeout);
        std::this_thread::sleep_for(1ms);  // Leaves most of the cluster's capacity to the writers.
      } else if (role == Role::Mixed && batch_count % batches_per_abandoned_batch == 0) {
        client.abandon_batch(batch);
      } else {
        client.execute_batch(batch);
      }
      workload_.finish_batch(batch);
      // A node that refuses at once would otherwise fill the history with refusals.
      if (std::ranges::none_of(batch.records, &Record::has_succeeded)) {
        std::this_thread::sleep_for(retry_delay);
      }
    }
  }

  void read_final_state(uint8_t node_index) {
    RecordingClient client(options_, node_index, history_);
    for (const uint32_t hub : get_data_set().hubs) scan_hub(client, hub);
    const std::vector<Record> requests = create_final_reads();
    for (auto next = requests.begin(); next != requests.end() && client.ensure_connected();) {
      const auto end = std::ranges::next(next, final_batch_size, requests.end());
      Batch batch{.records = {std::exchange(next, end), end}};
      client.execute_batch(batch);
      if (!std::ranges::all_of(batch.records, &Record::has_succeeded)) return;
    }
  }

 private:
  void scan_hub(RecordingClient& client, uint32_t list_index) {
    const Record request{.action = Action::Page,
                         .subject = list_index,
                         .scan_id = workload_.allocate_scan_id(),
                         .limit = final_page_limit};
    const size_t max_page_count =
        get_data_set().lists[list_index].members.size() / request.limit + 1;
    Batch batch;
    for (size_t index = 0; index < max_page_count && client.ensure_connected(); ++index) {
      batch.records = {request};
      client.execute_batch(batch);
      if (!batch.records[0].has_succeeded() || batch.scan_position.cursor == "0") return;
    }
  }

  const client::ClientOptions& options_;
  HistoryWriter history_;
  Workload workload_;
};

}  // namespace

void record_history(const RecorderOptions& options, const std::function<void()>& wait_for_end) {
  Recorder recorder(options);
  const size_t node_count = options.client.addresses.size();
  std::vector<std::jthread> threads;
  for (size_t node_index = 0; node_index < node_count; ++node_index) {
    for (const Role role : {Role::Mixed, Role::Mixed, Role::Mixed, Role::Reader, Role::Ordered}) {
      threads.emplace_back([&recorder, role, node_index](const std::stop_token& stop_token) {
        recorder.send_workload(stop_token, role, node_index);
      });
    }
  }
  wait_for_end();
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();

  std::this_thread::sleep_for(simulation::settlement_timeout);
  for (size_t node_index = 0; node_index < node_count; ++node_index) {
    threads.emplace_back([&recorder, node_index] { recorder.read_final_state(node_index); });
  }
}

}  // namespace hivegraph::faults
