#include "simulation/checkers/change_history.h"

#include <boost/dynamic_bitset.hpp>

#include <algorithm>
#include <set>
#include <tuple>

namespace hivegraph::simulation {
namespace {

// A depth-first search for the write of each change.
class WriteMatcher {
 public:
  WriteMatcher(const History& history, const std::vector<StreamedChange>& changes,
               StreamCoverage coverage)
      : changes_(changes), is_complete_(coverage.is_complete) {
    for (Operation operation : history.get_operations()) {
      operation.is_optional |= operation.start_time < coverage.start_time;
      if (operation.new_value || operation.new_properties) writes_.push_back(operation);
    }
    std::ranges::sort(writes_, {}, &Operation::end_time);
    used_.resize(writes_.size());
  }

  // `time` is the earliest instant at which the change before `index` can have taken effect.
  bool match_changes(size_t index = 0, Duration time = {}) {
    const Operation* due_write = find_first_required_write();
    if (due_write != nullptr && due_write->end_time < time) return false;
    if (index >= matched_count_)
      std::tie(matched_count_, missing_write_) = std::pair(index, due_write);
    if (index == changes_.size()) return due_write == nullptr || !is_complete_;
    if (!visited_.insert(used_).second) return false;
    // Of two writes with one effect, the one that starts and ends first can always come first.
    for (const bool is_optional : {false, true}) {
      Duration min_time = Duration::max();
      for (size_t slot = 0; slot < writes_.size(); ++slot) {
        const Operation& write = writes_[slot];
        const Duration write_time = std::max(time, write.start_time);
        if (used_[slot] || write.is_optional != is_optional || write.end_time < time ||
            write_time >= min_time || write.new_value != changes_[index].new_value ||
            write.new_properties != changes_[index].new_properties) {
          continue;
        }
        min_time = write_time;
        used_.set(slot);
        if (match_changes(index + 1, write_time)) return true;
        used_.reset(slot);
      }
    }
    return false;
  }

  std::string describe_failure() const {
    const auto format_effect = [](const auto& effect) {
      return fmt::format("value {}, properties {}", effect.new_value.value_or(absent_value),
                         effect.new_properties.value_or(0));
    };
    std::string text =
        fmt::format("the writes explain only {} of {} changes", matched_count_, changes_.size());
    if (matched_count_ < changes_.size())
      text += "; the next change has " + format_effect(changes_[matched_count_]);
    if (missing_write_ == nullptr) return text;
    return text + fmt::format("; the next write is [{:.6f}, {:.6f}] {} with {}",
                              missing_write_->start_time / 1.0s, missing_write_->end_time / 1.0s,
                              missing_write_->name, format_effect(*missing_write_));
  }

 private:
  const Operation* find_first_required_write() const {
    for (size_t slot = 0; slot < writes_.size(); ++slot) {
      if (!used_[slot] && !writes_[slot].is_optional) return &writes_[slot];
    }
    return nullptr;
  }

  const std::vector<StreamedChange>& changes_;
  const bool is_complete_;
  std::vector<Operation> writes_;  // By end time.
  boost::dynamic_bitset<> used_;
  std::set<boost::dynamic_bitset<>> visited_;
  size_t matched_count_ = 0;  // Of the longest attempt.
  const Operation* missing_write_ = nullptr;
};

}  // namespace

absl::Status check_streamed_changes(const History& history,
                                    const std::vector<StreamedChange>& changes,
                                    StreamCoverage coverage) {
  WriteMatcher matcher(history, changes, coverage);
  return matcher.match_changes() ? absl::OkStatus()
                                 : absl::InternalError(matcher.describe_failure());
}

}  // namespace hivegraph::simulation
