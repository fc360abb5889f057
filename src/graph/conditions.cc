#include "graph/conditions.h"

#include <absl/strings/cord.h>

namespace hivegraph::graph {
namespace {

// A GuardRecord follows for each guard.
struct ConditionsHeader {
  EdgeCondition edge{};
  uint8_t has_max_degree = 0;
  uint16_t guard_count = 0;
  uint32_t max_degree = 0;
};
static_assert(sizeof(ConditionsHeader) == 8);

struct GuardRecord {
  VertexId source{};
  VertexId target{};
  EdgeType type{};
  uint16_t must_exist = 0;
  uint32_t reserved = 0;
};
static_assert(sizeof(GuardRecord) == 24);

constexpr char rejection_payload_name[] = "hivegraph/rejected_condition";

}  // namespace

void append_conditions(const WriteConditions& conditions, ByteBuffer& output) {
  output.append_value(ConditionsHeader{
      conditions.edge, static_cast<uint8_t>(conditions.max_degree.has_value()),
      static_cast<uint16_t>(conditions.guards.size()), conditions.max_degree.value_or(0)});
  for (const auto& [edge, must_exist] : conditions.guards) {
    output.append_value(
        GuardRecord{edge.source, edge.target, edge.type, static_cast<uint16_t>(must_exist)});
  }
}

WriteConditions parse_conditions(std::string_view bytes) {
  ByteReader input(bytes);
  const auto header = input.read_value<ConditionsHeader>();
  WriteConditions conditions{.edge = header.edge};
  if (header.has_max_degree != 0) conditions.max_degree = header.max_degree;
  for (size_t index = 0; index < header.guard_count; ++index) {
    const auto record = input.read_value<GuardRecord>();
    conditions.guards.push_back(
        {{record.type, record.source, record.target}, record.must_exist != 0});
  }
  // A replica that ignored a condition of a later release would diverge.
  HIVEGRAPH_CHECK(input.ok() && input.empty() && header.edge <= EdgeCondition::SameTime,
                  "malformed write conditions of {} bytes", bytes.size());
  return conditions;
}

absl::Status create_rejection_error(size_t condition_index) {
  absl::Status error = absl::FailedPreconditionError("a condition of the write is false");
  error.SetPayload(rejection_payload_name,
                   absl::Cord(std::string(1, static_cast<char>(condition_index))));
  return error;
}

std::optional<size_t> find_rejected_condition(const absl::Status& status) {
  const auto payload = status.GetPayload(rejection_payload_name);
  if (!payload) return std::nullopt;
  return static_cast<uint8_t>((*payload)[0]);
}

}  // namespace hivegraph::graph
