#pragma once

#include <deque>
#include <list>
#include <optional>
#include <string>

#include "graph/layout/keys.h"
#include "graph/testing/test_storage.h"
#include "kv/routing/protocol.h"

namespace hivegraph::graph {

// The leader of a shard without followers, whose log is a queue that applies every millisecond.
class TestShard final : public kv::Shard {
 public:
  TestShard(TestStorage& storage, Reactor& reactor, rpc::Endpoint& endpoint,
            kv::Route initial_route, const kv::StateMachineFactory& factory)
      : route(std::move(initial_route)),
        storage_(storage),
        reactor_(reactor),
        endpoint_(endpoint),
        timer_(reactor.create_timer([this] { process_queues(); })) {
    machine = factory(*this);
  }

  void receive_request(rpc::Address source, std::string_view message) {
    requests_.push_back({source, std::string(message)});
    wake_reads();
  }

  // Drops the requests, and the commands that have not applied.
  void stop_serving() {
    machine->stop_serving();
    requests_.clear();
    log_.clear();
    scans_.clear();
    deferred_writes_.clear();
    proposed_count_ = applied_count_ = 0;
  }

  // Applies the proposed commands now, even if the shard is paused.
  void apply_log(size_t max_command_count = SIZE_MAX) {
    for (; !log_.empty() && max_command_count-- > 0;
         log_.pop_front(), ++applied_index_, ++applied_count_) {
      const auto& [command, stamp, responder] = log_.front();
      shard_time = std::max(shard_time, stamp);
      storage::MutationBatch batch;
      is_applying_ = true;
      machine->apply_command(command, responder ? &*responder : nullptr, batch);
      is_applying_ = false;
      storage_.apply_batch(batch);
    }
  }

  Reactor& get_reactor() override { return reactor_; }
  const kv::ShardDescriptor& get_descriptor() const override { return route.descriptor; }
  storage::RowReader& get_rows() override {
    HIVEGRAPH_CHECK(!is_applying_, "a state machine reads rows during apply");
    return rows_;
  }
  ClusterTime get_shard_time() const override { return shard_time; }
  raft::Index get_applying_index() const override { return applied_index_ + 1; }
  bool has_unrecorded_loss() const override { return has_lost_writes; }
  bool has_presumed_loss() const override { return was_copied; }
  void record_loss() override { has_lost_writes = false; }

  kv::ProposalNumber propose_command(std::string_view command,
                                     const kv::Responder* responder) override {
    log_.push_back({std::string(command), endpoint_.get_cluster_time()});
    if (responder != nullptr) log_.back().responder = *responder;
    wake_reads();
    return kv::ProposalNumber{++proposed_count_};
  }
  bool has_applied(kv::ProposalNumber proposal) const override {
    return static_cast<uint64_t>(proposal) <= applied_count_;
  }
  void defer_write(size_t /*size_bytes*/, Callback<> retry) override {
    deferred_writes_.push_back(std::move(retry));
    wake_reads();
  }
  char* allocate_reply(const kv::Responder& responder, size_t size_bytes) override {
    return kv::allocate_reply(endpoint_, responder, size_bytes);
  }
  void send_error(const kv::Responder& responder, const absl::Status& error) override {
    kv::send_error(endpoint_, responder, error);
  }
  void wake_reads() override {
    if (!timer_->is_scheduled()) timer_->schedule_after(1ms);
  }
  void scan_keys(kv::ScanOptions options, Callback<kv::ScanResult> on_scanned) override {
    scans_.push_back({std::move(options), std::move(on_scanned)});
    wake_reads();
  }
  void request_split(std::string_view key) override { requested_split_key = key; }

  kv::Route route;
  ClusterTime shard_time;
  std::unique_ptr<kv::StateMachine> machine;
  bool is_paused = false;        // Call wake_reads() after clearing it.
  bool is_log_paused = false;    // Requests are served, but their commands do not apply.
  bool has_lost_writes = false;  // Takes effect when serving starts.
  bool was_copied = false;       // Likewise.
  // Scans read their rows, but their callbacks do not run.
  bool is_scan_completion_paused = false;
  std::string requested_split_key;

 private:
  struct Entry {
    std::string command;
    ClusterTime stamp;
    std::optional<kv::Responder> responder;
  };
  struct Scan {
    kv::ScanOptions options;
    Callback<kv::ScanResult> on_scanned;
    std::optional<kv::ScanResult> result;
  };
  struct QueuedRequest {
    rpc::Address source;
    std::string message;
    raft::Index read_index = 0;
  };

  void process_queues() {
    if (is_paused) return;
    if (!is_log_paused) apply_log();
    for (Callback<>& retry : std::exchange(deferred_writes_, {})) retry();
    for (Scan& scan : scans_) {
      if (!scan.result) scan.result = run_scan(scan.options);
    }
    if (!is_scan_completion_paused) {
      for (Scan& scan : std::exchange(scans_, {})) scan.on_scanned(scan.result.value());
    }
    requests_.remove_if([this](QueuedRequest& request) { return execute_request(request); });
    if (!log_.empty() || !requests_.empty() || !scans_.empty()) wake_reads();
  }

  bool execute_request(QueuedRequest& queued) {
    kv::ReceivedRequest received = kv::parse_request(queued.source, queued.message, {});
    if (received.kind == kv::RequestKind::Write) {
      machine->receive_write(received.request);
      return true;
    }
    if (queued.read_index == 0) queued.read_index = applied_index_;
    received.request.read_index = queued.read_index;
    return machine->execute_read(received.request) == kv::Progress::Done;
  }

  void visit_rows(const kv::ScanOptions& options, const std::string& end_key) {
    const bool is_packed = options.visited_family == storage::RowFamily::Packed;
    const TestStorage::Rows& rows = is_packed ? storage_.packed_rows : storage_.general_rows;
    std::string skipped_prefix;
    for (auto row = rows.lower_bound(options.range.start);
         row != rows.end() && row->first < end_key; ++row) {
      if (!skipped_prefix.empty() && row->first.starts_with(skipped_prefix)) continue;
      const kv::RowVisit visit = options.visit_row(row->first, row->second);
      if (visit == kv::RowVisit::Stop) return;
      if (visit == kv::RowVisit::SkipPrefix)
        skipped_prefix = row->first.substr(0, section_key_size_bytes);
    }
  }

  kv::ScanResult run_scan(const kv::ScanOptions& options) {
    kv::ScanResult result{.next_key = std::min(options.range.end, route.descriptor.range.end)};
    if (options.visit_row) {
      visit_rows(options, result.next_key);
      return result;
    }
    std::set<std::string> keys;
    for (const auto& [key, value] : storage_.general_rows) keys.insert(key);
    for (const auto& [key, value] : storage_.packed_rows) {
      if (route.descriptor.range.contains(key)) keys.insert(key.substr(0, section_key_size_bytes));
    }
    for (const std::string& key : keys) {
      if (!options.range.contains(key) || !route.descriptor.range.contains(key)) continue;
      if (result.rows.size() == options.max_row_count) {
        result.next_key = key;
        break;
      }
      if (options.key_filter(key)) result.rows.emplace_back(key, "");
    }
    return result;
  }

  TestStorage& storage_;
  Reactor& reactor_;
  rpc::Endpoint& endpoint_;
  std::unique_ptr<Timer> timer_;
  raft::Index applied_index_ = 1;
  TestRowReader rows_{storage_, route.descriptor.range};
  bool is_applying_ = false;
  uint64_t proposed_count_ = 0;
  uint64_t applied_count_ = 0;
  std::vector<Callback<>> deferred_writes_;
  std::deque<Entry> log_;
  std::list<QueuedRequest> requests_;
  std::vector<Scan> scans_;
};

}  // namespace hivegraph::graph
