#include <algorithm>

#include "faults/checker/checker.h"
#include "faults/data_set.h"
#include "simulation/checkers/linearizability.h"

namespace hivegraph::faults {
namespace {

using State = NodeInterval::State;

// The promised 5 s, and 1 s for the scheduling of the node and the recorder.
constexpr Duration max_reply_latency = 6s;

// A node retries for 99% of the time until a DEADLINE, whose resolution is 1 ms.
bool may_have_expired(const Record& record) {
  return record.timeout_ms != 0 &&
         record.end_time - record.start_time >= record.timeout_ms * 990us - 1ms;
}

// Whether the result of a write is impossible for its condition, whatever the state of the graph.
bool contradicts_condition(const Record& record) {
  if (!record.has_succeeded()) return false;
  if (record.condition == WriteCondition::IfPresent) return record.result != 0;
  if (record.condition == WriteCondition::IfTime) return record.result == 0 && !record.is_rejected;
  if (record.condition != WriteCondition::IfBelowLimit) return false;
  const DataSet& data = get_data_set();
  const List& list = data.lists[data.registers[record.subject].lists[0]];
  return record.is_rejected ? record.limit >= list.members.size()
                            : record.limit == 0 && record.result == 1;
}

void check_reply(const Record& record, std::span<const NodeInterval> intervals, Report& report) {
  if (record.outcome == Outcome::Invalid || contradicts_condition(record)) {
    report.add_violation("valid reply", describe_record(record));
  }
  if (record.outcome == Outcome::Abandoned || record.outcome == Outcome::Truncated) return;
  bool is_late = record.end_time - record.start_time > max_reply_latency;
  for (const auto& [state, node_index, start_time, end_time] : intervals) {
    if (node_index != record.node_index || record.end_time < start_time ||
        record.start_time > end_time) {
      continue;
    }
    if (state == State::Unresponsive) is_late = false;
    if (record.start_time < start_time || record.end_time > end_time) continue;
    const bool is_full_reply =
        record.is_write() && record.action != Action::Remove && record.error.starts_with("FULL");
    const bool must_succeed =
        state == State::Available || (state == State::ShortOfSpace && !is_full_reply);
    if (must_succeed && !record.has_succeeded() && !may_have_expired(record)) {
      report.add_violation("availability", describe_record(record));
    }
    // A node may reuse a split list's degree for 1 s.
    if (state == State::NoMajority && record.has_succeeded() && record.action != Action::Degree) {
      report.add_violation("refusal without a majority", describe_record(record));
    }
  }
  if (is_late) report.add_violation("reply deadline", describe_record(record));
}

}  // namespace

void check_replies(const Records& records, std::span<const NodeInterval> intervals,
                   Report& report) {
  report.totals["operations"] = records.size();
  uint64_t& read_count = report.totals["successful_reads"];
  uint64_t& acknowledged_count = report.totals["acknowledged_writes"];
  uint64_t& unknown_count = report.totals["writes_with_unknown_outcome"];
  uint64_t& refused_count = report.totals["refused_writes"];
  uint64_t& rejected_count = report.totals["rejected_writes"];
  for (const Record& record : records) {
    check_reply(record, intervals, report);
    if (record.is_rejected) {
      ++rejected_count;
    } else if (record.has_succeeded()) {
      ++(record.is_write() ? acknowledged_count : read_count);
    } else if (record.is_write()) {
      ++(record.has_unknown_outcome() ? unknown_count : refused_count);
    }
  }
}

void check_final_reads(const Records& records, Report& report) {
  Duration settlement_time{};
  for (const Record& record : records) {
    if (!record.is_write()) continue;
    settlement_time = std::max(settlement_time, record.end_time + simulation::settlement_timeout);
  }
  const DataSet& data = get_data_set();
  std::vector<bool> is_scanned(data.lists.size());
  for (const Record& record : records) {
    if (record.start_time < settlement_time) continue;
    if (!record.has_succeeded()) report.add_violation("recovery", describe_record(record));
    if (record.action == Action::Page && record.result == 1) is_scanned[record.subject] = true;
  }
  for (size_t index = 0; index < data.lists.size(); ++index) {
    if (is_scanned[index]) continue;
    report.add_violation("recovery", "no final scan of " + describe_list(data.lists[index]));
  }
}

}  // namespace hivegraph::faults
