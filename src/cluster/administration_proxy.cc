#include "cluster/administrator.h"

namespace hivegraph::cluster {
namespace {

// Creates each coroutine on the caller's reactor and starts it on the control reactor.
class AdministrationProxy final : public Administration {
 public:
  AdministrationProxy(Administrator& administrator, Reactor& control_reactor, Reactor& reactor)
      : administrator_(administrator), control_reactor_(control_reactor), reactor_(reactor) {}

  void initialize_cluster(uint32_t replication_factor, StatusCallback on_done) override {
    spawn_task(run_on_control_reactor(administrator_.initialize_cluster(replication_factor)),
               std::move(on_done));
  }
  void inspect_status(StatusInspector inspect, StatusCallback on_done) override {
    start_operation(administrator_.inspect_status(std::move(inspect)), std::move(on_done));
  }
  void decommission_node(std::string node, ResultCallback<uint64_t> on_done) override {
    start_operation(administrator_.decommission_node(std::move(node)), std::move(on_done));
  }
  void list_dependent_shards(std::string node,
                             ResultCallback<std::vector<ShardId>> on_done) override {
    start_operation(administrator_.list_dependent_shards(std::move(node)), std::move(on_done));
  }
  void split_shard(ShardId shard, std::string split_key, StatusCallback on_done) override {
    start_operation(administrator_.split_shard(shard, std::move(split_key)), std::move(on_done));
  }
  void merge_shard(ShardId shard, StatusCallback on_done) override {
    start_operation(administrator_.merge_shard(shard), std::move(on_done));
  }
  void move_replica(ShardId shard, std::string source_node, std::string target_node,
                    StatusCallback on_done) override {
    start_operation(
        administrator_.move_replica(shard, std::move(source_node), std::move(target_node)),
        std::move(on_done));
  }
  void transfer_leader(ShardId shard, std::string target_node, StatusCallback on_done) override {
    start_operation(administrator_.transfer_leader(shard, std::move(target_node)),
                    std::move(on_done));
  }
  void recover_shards(std::vector<std::string> lost_nodes,
                      ResultCallback<std::vector<kv::ShardDescriptor>> on_done) override {
    spawn_task(run_on_control_reactor(administrator_.recover_shards(std::move(lost_nodes))),
               std::move(on_done));
  }
  void preview_recovery(ResultCallback<RecoveryPreview> on_done) override {
    spawn_task(run_on_control_reactor(administrator_.preview_recovery()), std::move(on_done));
  }
  void compare_replicas(ResultCallback<ReplicaComparison> on_done) override {
    start_operation(administrator_.compare_replicas(), std::move(on_done));
  }
  void compare_shard(ShardId shard, ResultCallback<ReplicaComparison> on_done) override {
    start_operation(administrator_.compare_shard(shard), std::move(on_done));
  }
  void create_name(std::string name, StatusCallback on_done) override {
    start_operation(administrator_.create_name(std::move(name)), std::move(on_done));
  }
  void create_name_with_id(std::string name, NameId id, StatusCallback on_done) override {
    start_operation(administrator_.create_name(std::move(name), id), std::move(on_done));
  }
  void refresh_view(StatusCallback on_done) override {
    start_operation(administrator_.refresh_view(), std::move(on_done));
  }
  std::string describe_missing_cluster() const override {
    return administrator_.describe_missing_cluster();
  }

 private:
  template <typename Result>
  Task<Result> run_on_control_reactor(Task<Result> operation) {
    co_await switch_to(control_reactor_);
    Result result = co_await operation;
    co_await switch_to(reactor_);
    co_return result;
  }

  template <typename Result>
  Task<Result> require_membership(Task<Result> operation) {
    if (administrator_.is_member()) co_return co_await operation;
    co_return absl::FailedPreconditionError(describe_missing_cluster());
  }

  template <typename Result>
  void start_operation(Task<Result> operation, Callback<Result> on_done) {
    spawn_task(run_on_control_reactor(require_membership(std::move(operation))),
               std::move(on_done));
  }

  Administrator& administrator_;
  Reactor& control_reactor_;
  Reactor& reactor_;
};

}  // namespace

void Administration::get_status(ResultCallback<ClusterStatus> on_done) {
  const auto copy = std::make_shared<ClusterStatus>();
  inspect_status([copy](const ClusterStatus& status) { *copy = status; },
                 [copy, on_done = std::move(on_done)](const absl::Status& status) mutable {
                   if (!status.ok()) return on_done(status);
                   on_done(std::move(*copy));
                 });
}

std::unique_ptr<Administration> create_administration_proxy(Administrator& administrator,
                                                            Reactor& control_reactor,
                                                            Reactor& reactor) {
  return std::make_unique<AdministrationProxy>(administrator, control_reactor, reactor);
}

}  // namespace hivegraph::cluster
