#include "faults/checker/list_history.h"

#include <fmt/core.h>

#include <algorithm>

namespace hivegraph::faults {
namespace {

constexpr Duration max_split_degree_age = 1s;

}  // namespace

void ListHistory::add_read(const Record& record, Report& report) {
  if (record.action == Action::Page) return add_page(record, report);
  if (record.action == Action::Degree) degree_reads_.push_back(&record);
  if (record.action == Action::Exists) existence_reads_.push_back(&record);
}

void ListHistory::add_change(Duration start_time, Duration end_time) {
  change_start_times_.push_back(start_time);
  change_end_times_.push_back(end_time);
}

void ListHistory::add_page(const Record& record, Report& report) {
  auto open_scan = open_scans_.extract(record.scan_id);
  Scan scan = open_scan ? std::move(open_scan.mapped()) : Scan{.start_time = record.start_time};
  Link upper_bound = scan.last_link;
  // The boundary between two ranges is unknown, so only the links of a page show what it covers.
  if (scan.is_between_ranges) upper_bound = record.links.empty() ? Link{1, 0} : record.links[0];
  scan.is_between_ranges = record.result == range_end_result;
  for (const Link& link : record.links) {
    const bool is_ordered = link < scan.last_link || list_->kind == ListKind::Keys;
    if (!is_ordered || link.time == 0 || !list_->members_by_neighbor.contains(link.neighbor)) {
      report.add_violation(
          "scan order",
          fmt::format("neighbor {} with time {} is repeated, out of order or was never added: {}",
                      link.neighbor, link.time, describe_record(record)));
    }
    scan.last_link = link;
    if (list_->is_hub()) scan.neighbors.push_back(link.neighbor);
  }
  scan.link_count += std::ssize(record.links);
  scan.end_time = record.end_time;

  const bool is_last = record.result == 1;
  if (record.links.size() > record.limit ||
      (record.result == 0 && record.links.size() < record.limit)) {
    report.add_violation("full pages", fmt::format("{} links for LIMIT {}: {}", record.links.size(),
                                                   record.limit, describe_record(record)));
  }
  pages_.push_back({&record, is_last ? Link{} : scan.last_link, upper_bound});
  if (is_last) {
    std::ranges::sort(scan.neighbors);
    complete_scans_.push_back(std::move(scan));
  } else if (record.scan_id != 0) {
    open_scans_[record.scan_id] = std::move(scan);
  }
}

void ListHistory::check_degrees(Report& report) {
  std::ranges::sort(change_start_times_);
  std::ranges::sort(change_end_times_);
  std::ranges::sort(complete_scans_, {}, &Scan::start_time);
  for (const Record* degree : degree_reads_) {
    const auto next =
        std::ranges::lower_bound(complete_scans_, degree->start_time, {}, &Scan::start_time);
    if (next != complete_scans_.end()) check_degree(*degree, *next, report);
    if (next != complete_scans_.begin()) check_degree(*degree, *std::prev(next), report);
  }
}

void ListHistory::check_degree(const Record& degree, const Scan& scan, Report& report) const {
  const Duration max_age = list_->is_hub() ? max_split_degree_age : 0s;
  const Duration start_time = std::min(degree.start_time - max_age, scan.start_time);
  const Duration end_time = std::max(degree.end_time, scan.end_time);
  const auto started_count =
      std::ranges::upper_bound(change_start_times_, end_time) - change_start_times_.begin();
  const auto ended_count =
      std::ranges::lower_bound(change_end_times_, start_time) - change_end_times_.begin();
  if (std::abs(degree.result - scan.link_count) <= started_count - ended_count) return;
  report.add_violation("degree",
                       fmt::format("{}, but the scan at {:.6f} has {} links, {} writes apart",
                                   describe_record(degree), scan.start_time / 1.0s, scan.link_count,
                                   started_count - ended_count));
}

}  // namespace hivegraph::faults
