// The record of a single process is its checksum and its claim. That of several is a JSON object
// with their job's checksum, its claim, their plan, and the checksum and the phase of each one.
#include "bulk/backup/restore_record.h"

#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>
#include <random>
#include <thread>

#include "bulk/backup/manifest.h"
#include "bulk/key_scanner.h"
#include "bulk/type_enumerator.h"

namespace hivegraph::bulk {
namespace {

using Clock = std::chrono::steady_clock;
using Json = nlohmann::json;
using Record = std::optional<std::string>;

constexpr std::string_view claim_prefix = "starting:";
// A process waits this long for another one of its job before it takes over that one's claim.
constexpr std::chrono::seconds claim_timeout{20};
constexpr std::chrono::milliseconds claim_poll_interval{20};

absl::Status create_not_empty_error(std::string_view content) {
  return absl::FailedPreconditionError(fmt::format("the cluster is not empty: it has {}", content));
}

absl::Status check_cluster_is_empty(ClientPool& pool) {
  client::Client& client = pool.get_control_client();
  const std::vector<std::string> edge_types = client::get_edge_types(client);
  ASSIGN_OR_RETURN(const VerticesByType sources,
                   enumerate_small_types(pool, edge_types.size(), client::Direction::Out));
  for (size_t index = 0; index < edge_types.size(); ++index) {
    RETURN_IF_ERROR(
        check_type_is_empty(pool, {.edge_type = edge_types[index], .vertices = sources[index]}));
  }
  const std::string record_key(unfinished_restore_key);
  const bool has_keys =
      find_first_key(client, "", record_key) || find_first_key(client, record_key + '\0', "");
  return has_keys ? create_not_empty_error("key-value data") : absl::OkStatus();
}

Record read_record(client::Client& client) {
  const client::Reply reply =
      client.execute({"KV.GET", std::string(unfinished_restore_key)}, client::Retry::Always);
  if (reply.type == client::ReplyType::Null) return std::nullopt;
  return reply.get_string();
}

// After a retry the reply proves nothing, so callers read the record again.
void replace_record(client::Client& client, const Record& expected, const std::string& record) {
  const std::string key(unfinished_restore_key);
  client.execute(expected ? client::Command{"KV.CAS", key, *expected, record}
                          : client::Command{"KV.PUT", key, record, "NX"},
                 client::Retry::Always);
  client.wait_for_unanswered_writes();
}

void delete_record(client::Client& client) {
  client.execute({"KV.DELETE", std::string(unfinished_restore_key)}, client::Retry::Always);
  client.wait_for_unanswered_writes();
}

bool has_started(const Record& record) { return record && !record->starts_with(claim_prefix); }

absl::Status create_no_restore_error() {
  return absl::FailedPreconditionError(
      "the cluster has no unfinished restore; without --resume, restore loads an empty cluster");
}

absl::Status create_other_restore_error() {
  return create_not_empty_error(
      "an unfinished restore of another backup, or with another --until or number of partitions");
}

absl::Status create_same_restore_error() {
  return create_not_empty_error("an unfinished restore of this backup; --resume completes it");
}

// Another restore can start and finish between a check and the record. The record is therefore a
// claim until a later check has passed. --resume refuses a claim, and a later restore takes it
// over, because its process can have been killed. Returns the claim, or nullopt if it was lost.
absl::StatusOr<Record> claim_empty_cluster(ClientPool& pool, const Record& previous_record,
                                           std::string_view job_checksum) {
  client::Client& client = pool.get_control_client();
  const std::string claim =
      fmt::format("{}{}{}", claim_prefix, job_checksum, std::random_device()());
  replace_record(client, previous_record, claim);
  if (read_record(client) != claim) return std::nullopt;
  absl::Status status = check_cluster_is_empty(pool);
  const Record record = read_record(client);
  if (record == claim) {
    if (status.ok()) return claim;
    delete_record(client);
    return status;
  }
  // Only a restore that has started explains data. If the check outlasts claim_timeout, processes
  // that ignored its result would take the claim from each other forever.
  if (status.ok() || has_started(record)) return std::nullopt;
  return status;
}

absl::Status check_single_record(const Record& record, const std::string& checksum) {
  if (!has_started(record)) return create_no_restore_error();
  return record->starts_with(checksum) ? absl::OkStatus() : create_other_restore_error();
}

absl::Status start_single_process(ClientPool& pool, const std::string& checksum) {
  client::Client& client = pool.get_control_client();
  const Record record = read_record(client);
  if (has_started(record)) {
    RETURN_IF_ERROR(check_single_record(record, checksum));
    return create_same_restore_error();
  }
  // A cluster that is in use gets no claim.
  RETURN_IF_ERROR(check_cluster_is_empty(pool));
  ASSIGN_OR_RETURN(const Record claim, claim_empty_cluster(pool, record, ""));
  absl::Status conflict = create_not_empty_error("another restore, which has just started");
  if (!claim) return conflict;
  // After a retry, only the claim in the record tells this restore's write from another's.
  const std::string owned_record = checksum + *claim;
  replace_record(client, claim, owned_record);
  return read_record(client) == owned_record ? absl::OkStatus() : conflict;
}

// Only the holder of the claim checks the cluster. Another's check would wait for the bulk loads of
// the processes that have started meanwhile, and those for it.
absl::Status start_job(ClientPool& pool, const RestoreProcess& process) {
  client::Client& client = pool.get_control_client();
  const std::string job_claim_prefix = std::string(claim_prefix) + process.job_checksum;
  Record awaited_claim;
  Clock::time_point takeover_time;
  for (Record record; !has_started(record = read_record(client));) {
    if (record && record->starts_with(job_claim_prefix)) {
      if (std::exchange(awaited_claim, record) != record) {
        takeover_time = Clock::now() + claim_timeout;
      }
      std::this_thread::sleep_for(claim_poll_interval);
      if (Clock::now() < takeover_time) continue;
    }
    ASSIGN_OR_RETURN(const Record claim, claim_empty_cluster(pool, record, process.job_checksum));
    if (!claim) continue;
    const Json job = {{"checksum", process.job_checksum},
                      {"claim", *claim},
                      {"bulk_types", process.bulk_types},
                      {"processes", Json::object()}};
    replace_record(client, claim, job.dump());
  }
  return absl::OkStatus();
}

std::string get_run_name(std::string_view claim) { return "restore:" + compute_checksum(claim); }

// Returns nullopt for the record of another restore.
std::optional<Json> parse_job(const std::string& record, const RestoreProcess& process) {
  Json job = Json::parse(record, nullptr, /*allow_exceptions=*/false);
  if (!job.is_object() || job["checksum"] != process.job_checksum) return std::nullopt;
  return job;
}

Json& get_entry(Json& job, const RestoreProcess& process) {
  return job["processes"][fmt::to_string(process.partition.index)];
}

absl::StatusOr<BulkPlan> join_job(client::Client& client, const RestoreProcess& process,
                                  RestoreMode mode) {
  for (bool accepts_entry = mode == RestoreMode::Resume;; accepts_entry = true) {
    const Record record = read_record(client);
    if (!record || !has_started(record)) return create_no_restore_error();
    std::optional<Json> job = parse_job(*record, process);
    if (!job) return create_other_restore_error();
    Json& entry = get_entry(*job, process);
    if (entry.is_null()) {
      entry = {{"checksum", process.checksum}, {"is_finished", false}};
      replace_record(client, record, job->dump());
      continue;
    }
    if (entry["checksum"] != process.checksum) return create_other_restore_error();
    if (!accepts_entry) return create_same_restore_error();
    // The record must not end while this process writes again.
    if (entry["is_finished"] == false)
      return BulkPlan{get_run_name((*job)["claim"].get<std::string>()), (*job)["bulk_types"]};
    entry["is_finished"] = false;
    replace_record(client, record, job->dump());
  }
}

}  // namespace

absl::Status check_type_is_empty(ClientPool& pool, const ScanRequest& request) {
  return scan_all_lists(pool, request, [&](const ScanBatch& batch) {
    if (batch.link_count == 0) return absl::OkStatus();
    return create_not_empty_error(fmt::format("edges of type '{}'", request.edge_type));
  });
}

absl::StatusOr<BulkPlan> record_restore_start(ClientPool& pool, const RestoreProcess& process,
                                              RestoreMode mode) {
  client::Client& client = pool.get_control_client();
  if (process.partition.count > 1) {
    if (mode == RestoreMode::Start) RETURN_IF_ERROR(start_job(pool, process));
    return join_job(client, process, mode);
  }
  if (mode == RestoreMode::Start) RETURN_IF_ERROR(start_single_process(pool, process.checksum));
  // Of concurrent restores, only those of the recorded backup continue.
  const Record record = read_record(client);
  RETURN_IF_ERROR(check_single_record(record, process.checksum));
  return BulkPlan{get_run_name(record.value_or("")), process.bulk_types};
}

absl::StatusOr<bool> record_restore_end(client::Client& client, const RestoreProcess& process,
                                        absl::FunctionRef<absl::Status()> check_job) {
  while (process.partition.count > 1) {
    const Record record = read_record(client);
    std::optional<Json> job = record ? parse_job(*record, process) : std::nullopt;
    if (!job) return true;  // Another process has seen that all have finished.
    if (Json& is_finished = get_entry(*job, process)["is_finished"]; is_finished != true) {
      is_finished = true;
      replace_record(client, record, job->dump());
      continue;
    }
    size_t finished_count = 0;
    for (Json& entry : (*job)["processes"]) finished_count += entry["is_finished"] == true ? 1 : 0;
    if (finished_count < process.partition.count) return false;
    break;
  }
  RETURN_IF_ERROR(check_job());
  delete_record(client);
  return true;
}

}  // namespace hivegraph::bulk
