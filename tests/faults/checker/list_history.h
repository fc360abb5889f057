// The successful reads of one list, and the checks that concern the list as a whole.
#pragma once

#include <map>
#include <vector>

#include "faults/checker/checker.h"
#include "faults/data_set.h"

namespace hivegraph::faults {

// Refers to records that it does not own.
class ListHistory {
 public:
  // A page holds every link that is below `upper_bound` and not below `lower_bound`.
  struct Page {
    const Record* record = nullptr;
    Link lower_bound;
    Link upper_bound;
  };

  // The pages from cursor 0 to cursor 0, or of all ranges of one EDGE.CURSORS.
  struct Scan {
    Duration start_time{};
    Duration end_time{};
    int64_t link_count = 0;
    Link last_link{UINT64_MAX, 0};
    bool is_between_ranges = false;
    std::vector<uint64_t> neighbors;  // Of a hub only. Sorted once the scan is complete.
  };

  explicit ListHistory(const List& list) : list_(&list) {}

  const std::vector<Page>& get_pages() const { return pages_; }
  const std::vector<Scan>& get_complete_scans() const { return complete_scans_; }
  const std::vector<const Record*>& get_existence_reads() const { return existence_reads_; }

  // Checks the order and the size of a page. The pages of a scan must be added in order.
  void add_read(const Record& record, Report& report);

  // Notes that the list may have gained or lost one link in the interval.
  void add_change(Duration start_time, Duration end_time);

  // A degree differs from the length of the previous and the next scan by at most the number of
  // changes that were possible in between. Without writes it must therefore be exact.
  void check_degrees(Report& report);

 private:
  void add_page(const Record& record, Report& report);
  void check_degree(const Record& degree, const Scan& scan, Report& report) const;

  const List* list_;
  std::vector<Page> pages_;
  std::map<uint32_t, Scan> open_scans_;
  std::vector<Scan> complete_scans_;
  std::vector<const Record*> existence_reads_;
  std::vector<const Record*> degree_reads_;
  std::vector<Duration> change_start_times_;
  std::vector<Duration> change_end_times_;
};

}  // namespace hivegraph::faults
