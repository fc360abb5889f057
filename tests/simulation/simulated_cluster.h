#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "runtime/task.h"
#include "simulation/simulated_node.h"

namespace hivegraph::simulation {

// A request as its client saw it. Times are those of the scheduler.
template <typename T>
struct Outcome {
  absl::StatusOr<T> result = absl::UnavailableError("no node received the request");
  Duration start_time{};  // When a node began to execute it.
  Duration end_time{};
};

// Which errors a data request may get, besides those of faults.
struct AllowedErrors {
  bool full = false;                  // It can add data.
  bool refusal_until_repair = false;  // It adds or removes edges.
};

// The nodes of one seed, and the access of clients to them. Client tasks run outside every node, so
// they survive crashes.
class SimulatedCluster : public Simulation {
 public:
  template <typename T>
  using Request = std::function<void(Services&, MonotonicTime /*deadline*/,
                                     Callback<absl::StatusOr<T>> /*on_done*/)>;

  explicit SimulatedCluster(uint64_t seed);

  const Scenario& get_scenario() const { return scenario_; }
  SimulatedNode& add_node();
  // These two exclude retired nodes.
  std::vector<SimulatedNode*> list_nodes();
  SimulatedNode& draw_node();
  // Returns null if no machine has the identity `id` any more.
  SimulatedNode* find_node(NodeId id);

  Task<> sleep_for(DelayRange duration);
  // Advances the simulation until `task` has finished.
  void run_task(Task<> task);

  // Runs `request` on a random reactor of a random serving node. The result is Unknown if the node
  // stops before it answers. Checks that a node answers a request once.
  template <typename T>
  Task<Outcome<T>> send_request(Request<T> request, Duration timeout = 5s);

  // For a linearizable read or write. Checks that it does not succeed within
  // an interval that set_majority_lost() has marked, and gets only `allowed_errors`.
  template <typename T>
  Task<Outcome<T>> send_data_request(Request<T> request, AllowedErrors allowed_errors = {});
  // The node that `message` names must have lacked space. It need not still, because FULL ends
  // only through the metadata shard.
  void check_full_error(std::string_view message, bool can_add_data);
  void set_majority_lost(bool is_lost);
  // Whether a majority has been copied or lost since the last repair. Only then may a shard record
  // a loss.
  bool is_repair_due() const { return repair_end_time_ == Duration::max(); }
  void set_repair_due(bool is_due);
  // Whether an edge write that began at `start_time` can have reached a range with a loss.
  bool can_refuse_edge_write(Duration start_time) const { return start_time <= repair_end_time_; }
  // Unless `node` is null, only it receives requests.
  void set_entry_node(const SimulatedNode* node) { entry_node_ = node; }
  // Gives some data requests a timeout that can expire even without a fault.
  void set_short_timeouts(bool is_enabled) { has_short_timeouts_ = is_enabled; }

  Task<absl::StatusOr<cluster::ClusterStatus>> fetch_status();

  uint64_t get_success_count() const { return success_count_; }
  uint64_t get_failure_count() const { return failure_count_; }
  const absl::Status& get_last_error() const { return last_error_; }

 private:
  Services* draw_serving_reactor();
  // A crash releases requests in the order of hash tables, which differs between processes.
  void resume_client(uint64_t request_number, Callback<> resume);
  void record_data_outcome(const absl::Status& status, Duration start_time,
                           AllowedErrors allowed_errors);

  Scenario scenario_;
  std::deque<SimulatedNode> nodes_;
  std::optional<Duration> majority_loss_time_;
  Duration repair_end_time_ = Duration::min();  // The maximum while a repair is due.
  bool has_short_timeouts_ = false;
  const SimulatedNode* entry_node_ = nullptr;
  uint64_t request_count_ = 0;
  std::map<std::pair<Duration, uint64_t>, Callback<>> released_clients_;  // By time and request.
  uint64_t success_count_ = 0;
  uint64_t failure_count_ = 0;
  absl::Status last_error_;
};

template <typename T>
Task<Outcome<T>> SimulatedCluster::send_request(Request<T> request, Duration timeout) {
  Outcome<T> outcome;
  co_await await_callback([&](auto resume) {
    // The client resumes when the node releases this pointer, by answering or by stopping.
    auto on_released = [this, request_number = ++request_count_,
                        resume = std::move(resume)](Outcome<T>* released) mutable {
      released->end_time = get_elapsed_time();
      resume_client(request_number, std::move(resume));
    };
    std::unique_ptr<Outcome<T>, decltype(on_released)> pending(&outcome, std::move(on_released));
    Services* services = draw_serving_reactor();
    if (services == nullptr) return;
    services->reactor.post([&, services, pending = std::move(pending)]() mutable {
      pending->start_time = get_elapsed_time();
      pending->result = absl::UnknownError("the node stopped before it answered");
      request(*services, services->reactor.get_time() + timeout,
              [pending = std::move(pending)](absl::StatusOr<T> result) mutable {
                HIVEGRAPH_CHECK(pending != nullptr, "a request was answered twice");
                pending->result = std::move(result);
                pending.reset();
              });
    });
  });
  co_return outcome;
}

template <typename T>
Task<Outcome<T>> SimulatedCluster::send_data_request(Request<T> request,
                                                     AllowedErrors allowed_errors) {
  const Duration timeout = has_short_timeouts_ && draw_boolean(0.3)
                               ? draw_choice<Duration>(*this, {2ms, 100ms, 1s, 1s})
                               : 5s;
  Outcome<T> outcome = co_await send_request<T>(std::move(request), timeout);
  if (absl::IsOutOfRange(outcome.result.status())) {
    check_full_error(outcome.result.status().ToString(), allowed_errors.full);
  }
  record_data_outcome(outcome.result.status(), outcome.start_time, allowed_errors);
  co_return outcome;
}

// Returns a completion that passes an error, or else the result of `convert`, to `on_done`.
template <typename T, typename Convert>
auto convert_result(Callback<absl::StatusOr<T>> on_done, Convert convert) {
  return [on_done = std::move(on_done), convert](const auto& result) mutable {
    on_done(result.ok() ? absl::StatusOr<T>(convert(*result)) : result.status());
  };
}

}  // namespace hivegraph::simulation
