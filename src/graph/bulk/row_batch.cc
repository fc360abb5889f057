#include "graph/bulk/row_batch.h"

#include "graph/graph_service.h"

namespace hivegraph::graph {

RowGroup RowGroup::read_group(ByteReader& input) {
  const std::string_view start = input.get_remaining();
  RowGroup group{input.read_value<uint64_t>(), input.read_value<RowKind>()};
  const auto row_count = input.read_value<uint8_t>();
  if (row_count == 0) input.set_failed();
  if (has_row_value(group.kind)) {
    for (size_t index = 0; index < row_count; ++index) {
      input.read_bytes(link_size_bytes);
      input.read_string();
    }
  } else {
    input.read_bytes(row_count * link_size_bytes);
  }
  group.bytes = start.substr(0, start.size() - input.get_remaining().size());
  return group;
}

absl::Status validate_row_batch(std::string_view batch) {
  if (batch.size() > max_row_batch_size_bytes) {
    return absl::InvalidArgumentError(fmt::format("rows must have at most {} bytes, got {}",
                                                  max_row_batch_size_bytes, batch.size()));
  }
  for (ByteReader input(batch); !input.empty();) {
    const size_t offset = batch.size() - input.get_remaining().size();
    const RowGroup group = RowGroup::read_group(input);
    std::string_view defect;
    if (!input.ok()) {
      defect = "is truncated or has no row";
    } else if (group.kind > RowKind::Properties) {
      defect = "has an unknown kind";
    } else {
      group.visit_rows([&](Link link, std::string_view value) {
        // The greatest time bounds ranges of links.
        if (link.time_ms == max_time_ms) defect = "has the reserved time 2^48-1";
        if (has_row_value(group.kind) &&
            (value.empty() || value.size() > max_properties_size_bytes)) {
          defect = "has properties that are empty or exceed 64 KiB";
        }
      });
    }
    if (!defect.empty()) {
      return absl::InvalidArgumentError(
          fmt::format("the group at offset {} of rows {}", offset, defect));
    }
  }
  return absl::OkStatus();
}

std::string stage_properties(std::string_view batch) {
  std::string staged(batch);
  visit_groups(batch, [&](const RowGroup& group) {
    if (group.kind != RowKind::Properties) return;
    const size_t offset = group.bytes.data() - batch.data();
    store_value(&staged[offset + sizeof(group.vertex_hash)], RowKind::StagedProperties);
  });
  return staged;
}

Key get_properties_key(const Section& section, Link link) {
  Key key = get_row_key(section, link);
  key.append("p");
  return key;
}

}  // namespace hivegraph::graph
