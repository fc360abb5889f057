// Projects every request onto the edges and keys that it writes or observes, and checks each of
// those as one register. Both directions of an edge are the same register.
#include <algorithm>
#include <set>

#include "faults/checker/checker.h"
#include "faults/checker/list_history.h"
#include "simulation/checkers/linearizability.h"

namespace hivegraph::faults {
namespace {

using simulation::absent_value;
using simulation::Condition;
using simulation::expect_presence;
using simulation::expect_value;
using simulation::Operation;

Duration get_latest_effect_time(const Record& record) {
  return record.has_unknown_outcome() ? record.start_time + simulation::settlement_timeout
                                      : record.end_time;
}

// Adds the order within a pipeline to the real-time order of a register's operations.
//
// No other connection uses the registers of an ordered pipeline. Its writes can therefore be given
// consecutive instants, which admits their request order only. Reads are not ordered with each
// other, so those between two writes share an instant.
class RegisterHistory : public simulation::History {
 public:
  // A read must be added after the writes that precede it in its pipeline.
  void add_request(const Record& record, Operation operation) {
    operation.name = get_action_name(record.action);
    operation.is_optional |= record.has_unknown_outcome();
    operation.start_time = record.start_time;
    operation.end_time = get_latest_effect_time(record);
    if (record.pipeline_position != 0) {
      operation.start_time = assign_instant(record);
      if (!operation.is_optional) operation.end_time = operation.start_time;
    }
    add_operation(operation);
  }

 private:
  Duration assign_instant(const Record& record) {
    const Duration instant = record.start_time + record.pipeline_position * 2ns;
    if (record.is_write()) return *write_instants_.insert(instant).first;
    return std::max(record.start_time, *std::prev(write_instants_.lower_bound(instant))) + 1ns;
  }

  std::set<Duration> write_instants_ = {Duration::min()};
};

// Returns what a write did if its reply is 1 or OK.
Operation create_effective_write(const Record& record) {
  Operation operation{.new_value = record.value, .new_properties = record.properties};
  if (record.action == Action::CompareAndSet || record.condition == WriteCondition::IfTime) {
    operation.condition = expect_value(record.expected_value);
  } else if (record.action != Action::Put) {
    operation.condition = expect_presence(record.action == Action::Remove);
  }
  return operation;
}

// Returns what a write did if its reply is 0 or null.
Operation create_ineffective_write(const Record& record) {
  Operation operation{.condition = create_effective_write(record).condition};
  operation.condition.is_negated = !operation.condition.is_negated;
  if (record.properties != 0 && record.condition != WriteCondition::IfAbsent) {
    operation.new_properties = record.properties;
  }
  return operation;
}

// Returns what the reply REJECTED says about the written edge.
Operation create_rejected_write(const Record& record) {
  return {.condition = record.action == Action::Add
                           ? expect_presence(false)
                           : expect_value(record.expected_value, /*is_equal=*/false)};
}

// Returns the read of its guard that a created or rejected add implies.
void add_guard_read(RegisterHistory& history, Record record) {
  const bool is_present = (record.condition == WriteCondition::IfGuard) != record.is_rejected;
  record.action = Action::Get;
  history.add_request(record, {.condition = expect_presence(is_present)});
}

void add_register_request(RegisterHistory& history, const Record& record) {
  if (record.action == Action::Get) {
    return history.add_request(record, {.condition = expect_value(record.value),
                                        .expected_properties = record.properties});
  }
  if (record.is_rejected) return history.add_request(record, create_rejected_write(record));
  if (record.result == unknown_bulk_result) {
    Operation creation = create_effective_write(record);
    creation.is_optional = true;
    history.add_request(record, creation);
    return history.add_request(record, {.condition = expect_presence(true)});
  }
  const bool is_unknown = record.has_unknown_outcome();
  if ((is_unknown || record.result == 1) && record.condition != WriteCondition::IfPresent) {
    history.add_request(record, create_effective_write(record));
  }
  if (is_unknown ? record.properties != 0 : record.result == 0) {
    history.add_request(record, create_ineffective_write(record));
  }
}

// Returns the values of an edge that keep its link off `page`.
Condition expect_omission(const ListHistory::Page& page, uint64_t neighbor) {
  const auto& [record, lower, upper] = page;
  return {.min_value = std::max(absent_value + 1, lower.time + (neighbor < lower.neighbor ? 1 : 0)),
          .max_value = upper.time - (neighbor < upper.neighbor ? 0 : 1),
          .is_negated = true};
}

class ConsistencyChecker {
 public:
  explicit ConsistencyChecker(Report& report)
      : report_(report),
        registers_(data_.registers.size()),
        lists_(data_.lists.begin(), data_.lists.end()) {}

  void add_record(const Record& record) {
    const bool may_have_written = record.is_write() && record.has_unknown_outcome();
    // A refused write is left out, so that any read of its value is a violation.
    if (!record.has_succeeded() && !may_have_written) return;
    if (record.is_list_read()) return add_list_read(record);
    registers_[record.subject].requests.push_back(&record);
    if (record.has_guard() && (record.is_rejected || record.result == 1)) {
      registers_[record.guard].requests.push_back(&record);
    }
    if (!may_have_written && !(record.is_write() && record.result != 0)) return;
    for (const uint32_t list_index : data_.registers[record.subject].lists) {
      lists_[list_index].add_change(record.start_time, get_latest_effect_time(record));
    }
  }

  void check_records() {
    for (ListHistory& list : lists_) list.check_degrees(report_);
    for (uint32_t index = 0; index < registers_.size(); ++index) check_register(index);
    for (const uint32_t hub : data_.hubs) {
      report_.totals["complete_hub_scans"] += lists_[hub].get_complete_scans().size();
    }
  }

 private:
  struct RegisterRecords {
    std::vector<const Record*> requests;
    std::vector<std::pair<const Record*, uint64_t>> values_on_pages;
  };

  void add_list_read(const Record& record) {
    lists_[record.subject].add_read(record, report_);
    const auto& members = data_.lists[record.subject].members_by_neighbor;
    for (const Link& link : record.links) {
      const auto member = members.find(link.neighbor);
      if (member == members.end()) continue;
      registers_[member->second].values_on_pages.emplace_back(&record, link.time);
    }
  }

  void check_register(uint32_t register_index) {
    RegisterHistory history;
    for (const Record* record : registers_[register_index].requests) {
      if (record->subject == register_index) {
        add_register_request(history, *record);
      } else {
        add_guard_read(history, *record);
      }
    }
    for (const auto& [record, value] : registers_[register_index].values_on_pages) {
      history.add_request(*record, {.condition = expect_value(value)});
    }
    const Register& item = data_.registers[register_index];
    for (const uint32_t list_index : item.lists) {
      const List& list = data_.lists[list_index];
      const uint64_t neighbor = list.kind == ListKind::In ? item.source : item.target;
      const auto head = list.get_head();
      if (const auto member = std::ranges::find(head, register_index); member != head.end()) {
        add_head_observations(history, lists_[list_index], neighbor, member - head.begin());
      } else {
        add_scan_omissions(history, lists_[list_index], neighbor);
      }
    }
    const absl::Status status = history.check_linearizability();
    if (status.ok()) return;
    report_.add_violation("linearizability",
                          describe_register(item) + ": " + std::string(status.message()));
  }

  static void add_head_observations(RegisterHistory& history, const ListHistory& list,
                                    uint64_t neighbor, size_t head_index) {
    for (const ListHistory::Page& page : list.get_pages()) {
      if (std::ranges::count(page.record->links, neighbor, &Link::neighbor) != 0) continue;
      history.add_request(*page.record, {.condition = expect_omission(page, neighbor)});
    }
    for (const Record* record : list.get_existence_reads()) {
      const bool is_present = (record->result >> head_index & 1) != 0;
      history.add_request(*record, {.condition = expect_presence(is_present)});
    }
  }

  // A scan may omit an edge only if the edge was absent at some instant of the scan.
  static void add_scan_omissions(RegisterHistory& history, const ListHistory& hub,
                                 uint64_t neighbor) {
    for (const ListHistory::Scan& scan : hub.get_complete_scans()) {
      if (std::ranges::binary_search(scan.neighbors, neighbor)) continue;
      history.add_operation({.name = "omission from a scan",
                             .condition = expect_presence(false),
                             .start_time = scan.start_time,
                             .end_time = scan.end_time});
    }
  }

  const DataSet& data_ = get_data_set();
  Report& report_;
  std::vector<RegisterRecords> registers_;
  std::vector<ListHistory> lists_;
};

}  // namespace

void check_consistency(const Records& records, Report& report) {
  ConsistencyChecker checker(report);
  for (const Record& record : records) checker.add_record(record);
  checker.check_records();
}

}  // namespace hivegraph::faults
