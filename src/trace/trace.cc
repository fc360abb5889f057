#include "trace/trace.h"

namespace hivegraph::trace {
namespace {

constexpr uint8_t has_node_flag = 0x80;

static_assert(stage_count == 16, "stage_mask_ has one bit for each stage, and no other");

void visit_stages(uint16_t stage_mask, auto visit) {
  for (unsigned bits = stage_mask; bits != 0; bits &= bits - 1) visit(std::countr_zero(bits));
}

}  // namespace

void Trace::add_long_wait(Wait wait, uint32_t window_us, MonotonicTime now) {
  const Duration stalls = reactor_meter.measure_stalls(now - (window_us * 1us), now);
  const uint32_t stall_us = std::min<int64_t>(stalls / 1us, wait.duration_us);
  if (stall_us > wait.duration_us / 2) {
    add_wait({NodeId{}, stall_us, Stage::Stall});
    wait.duration_us -= stall_us;
  }
  add_wait(wait);
}

void Trace::append_trace(const Trace& inner, MonotonicTime now, Stage stage, NodeId node) {
  const uint32_t window_us = Timestamp(now).get_us_since(end_time_);
  // Clocks run at different rates, and a shared read can have begun before this trace's end.
  if (inner.total_us_ > window_us) [[unlikely]]
    return append_trace(inner.scale_to(window_us), now, stage, node);
  Durations sums = inner.durations_us_;  // The copy cannot alias, so the loop is vectorized.
  for (size_t index = 0; index < stage_count; ++index) sums[index] += durations_us_[index];
  durations_us_ = sums;
  stage_mask_ |= inner.stage_mask_;
  total_us_ += inner.total_us_;
  end_time_.add_us(inner.total_us_);
  if (inner.longest_wait_.duration_us > longest_wait_.duration_us) {
    longest_wait_ = inner.longest_wait_;
  }
  add_remainder({node, window_us - inner.total_us_, stage}, window_us, now);
}

Trace Trace::scale_to(uint32_t total_us) const {
  const auto scale = [&](uint64_t duration_us) { return duration_us * total_us / total_us_; };
  Trace scaled;
  visit_stages(stage_mask_,
               [&](size_t index) { scaled.add_duration(index, scale(durations_us_[index])); });
  scaled.longest_wait_ = longest_wait_;
  scaled.longest_wait_.duration_us = scale(longest_wait_.duration_us);
  return scaled;
}

void Trace::append_reply(ByteReader& input, MonotonicTime now, NodeId sender) {
  if (stage_mask_ != 0) {
    Trace remote;
    remote.decode(input, sender);
    return append_trace(remote, now, Stage::Hop, sender);
  }
  // An empty trace needs no second one, unless the reply has to be scaled.
  const Timestamp start_time = end_time_;
  const uint32_t window_us = Timestamp(now).get_us_since(start_time);
  decode(input, sender);
  if (total_us_ > window_us) [[unlikely]] {
    *this = scale_to(window_us);
    end_time_ = start_time;
    end_time_.add_us(total_us_);
  }
  add_remainder({sender, window_us - total_us_, Stage::Hop}, window_us, now);
}

void Trace::append_response(MonotonicTime now, Stage hop_stage) {
  const Trace* response = ResponseScope::find_response();
  if (response == nullptr) return end_stage(Stage::Routing, now);
  // Earlier attempts and shared reads have probably waited for the same node.
  const NodeId node = response->longest_wait_.node;
  if (hop_stage == Stage::Hop) return append_trace(*response, now, Stage::Routing, node);
  Trace renamed = *response;
  renamed.rename_stage(Stage::Hop, hop_stage);
  append_trace(renamed, now, Stage::Routing, node);
}

void Trace::rename_stage(Stage old_stage, Stage new_stage) {
  const auto new_index = static_cast<size_t>(new_stage);
  durations_us_[new_index] += std::exchange(durations_us_[static_cast<size_t>(old_stage)], 0);
  stage_mask_ |= 1U << new_index;
  if (longest_wait_.stage == old_stage) longest_wait_.stage = new_stage;
}

char* Trace::encode_stages(char* output) const {
  visit_stages(stage_mask_,
               [&](size_t index) { output = store_value(output, durations_us_[index]); });
  const auto& [node, duration_us, stage] = longest_wait_;
  const uint8_t tag = static_cast<uint8_t>(stage) | (node == NodeId{} ? 0 : has_node_flag);
  output = store_value(store_value(output, duration_us), tag);
  return node == NodeId{} ? output : store_value(output, node);
}

void Trace::decode_stages(ByteReader& input, uint16_t stage_mask, NodeId sender) {
  visit_stages(stage_mask,
               [&](size_t index) { add_duration(index, input.read_value<uint32_t>()); });
  longest_wait_.duration_us = input.read_value<uint32_t>();
  const auto tag = input.read_value<uint8_t>();
  longest_wait_.stage = static_cast<Stage>(tag % stage_count);
  longest_wait_.node = (tag & has_node_flag) != 0 ? input.read_value<NodeId>() : sender;
}

}  // namespace hivegraph::trace
