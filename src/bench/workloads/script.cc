#include "bench/workloads/script.h"

#include <fmt/format.h>

#include <atomic>

#include "base/bytes.h"
#include "client/resp.h"

namespace hivegraph::bench {
namespace {

constexpr uint64_t retry_flag = uint64_t{1} << 63;
constexpr size_t max_short_reply_size = 128;

class ScriptSource final : public OperationSource {
 public:
  ScriptSource(const Script& script, std::atomic<uint64_t>& next_index, uint64_t check_interval)
      : script_(script), next_index_(next_index), check_interval_(check_interval) {}

  bool create_operation(Operation& operation) override {
    if (failed_tags_.empty()) {
      operation.tag = next_index_++;
      if (operation.tag >= script_.command_count.value_or(UINT64_MAX)) return false;
    } else {
      operation.tag = failed_tags_.back() | retry_flag;
      failed_tags_.pop_back();
    }
    operation.kind = OperationKind::Raw;
    operation.operation_class = OperationClass::Command;
    operation.raw_command = script_.build_command(operation.tag & ~retry_flag);
    return true;
  }

  Verdict complete_operation(const Operation& operation, const Outcome& outcome) override {
    const bool is_rejected = outcome.error.starts_with("ERR") || outcome.error.starts_with("NO");
    if (!outcome.error.empty() && !is_rejected) {
      if (script_.command_count) failed_tags_.push_back(operation.tag);
      return {};
    }
    const bool is_skipped =
        outcome.raw_reply.size() > max_short_reply_size && operation.tag % check_interval_ != 0;
    if (!is_rejected && (is_skipped || (operation.tag & retry_flag) != 0)) return {};
    if (!is_rejected && is_right_reply(operation.tag, outcome.raw_reply)) {
      return {.is_checked = true};
    }
    return {true, fmt::format("{:.32} returned {:?}", fmt::join(operation.raw_command, " "),
                              outcome.raw_reply.substr(0, max_short_reply_size))};
  }

 private:
  bool is_right_reply(uint64_t index, std::string_view reply) const {
    try {
      return script_.is_right_reply(index, client::decode_reply(reply));
    } catch (const client::Error&) {
      return false;
    }
  }

  const Script& script_;
  std::atomic<uint64_t>& next_index_;
  uint64_t check_interval_;
  std::vector<uint64_t> failed_tags_;
};

}  // namespace

RunResult run_script(WorkloadRunner& runner, const Script& script, const RunOptions& options) {
  std::atomic<uint64_t> next_index = 0;
  Sources sources(runner.get_options().thread_count);
  for (auto& source : sources) {
    source =
        std::make_unique<ScriptSource>(script, next_index, runner.get_options().check_interval);
  }
  return runner.execute_run(sources, options);
}

std::vector<uint64_t> decode_neighbors(const client::Reply& page) {
  const client::Reply& links = page.get_element(1);
  std::vector<uint64_t> neighbors;
  for (ByteReader packed(links.text); !packed.empty();) {
    neighbors.push_back(packed.read_value<uint64_t>());
  }
  for (const client::Reply& link : links.elements) {
    neighbors.push_back((link.elements.empty() ? link : link.elements.front()).get_unsigned());
  }
  return neighbors;
}

}  // namespace hivegraph::bench
