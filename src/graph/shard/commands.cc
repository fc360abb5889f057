#include "graph/shard/commands.h"

namespace hivegraph::graph {
namespace {

EdgeOperation get_operation(const WriteHeader& request) {
  using enum EdgeOperation;
  const bool is_add = request.is_add != 0;
  if (request.is_repair != 0) return is_add ? Restore : FollowIndex;
  if (request.overrides_loss != 0) return is_add ? RepairAdd : RepairRemove;
  return is_add ? Add : Remove;
}

void append_begin(const WriteCommand& command, bool is_retry, ByteBuffer& output) {
  const WriteHeader& request = command.get_header();
  output.append_value(BeginHeader{.operation = get_operation(request),
                                  .is_retry = static_cast<uint8_t>(is_retry),
                                  .type = request.type,
                                  .edge_count = request.edge_count,
                                  .sender = request.sender,
                                  .first_sequence = request.version,
                                  .expiry = request.expiry});
  for (size_t index = 0; index < request.edge_count; ++index) {
    output.append_value(BeginEdge{command.get_record(index)});
  }
  if (request.has_conditions != 0) {
    kv::append_field(output, kv::CommandField::Conditions, command.get_conditions());
  }
  const std::string_view properties = command.get_properties();
  if (request.is_repair == 0 && (request.has_properties != 0 || !properties.empty())) {
    kv::append_field(output, kv::CommandField::Properties, properties);
  }
}

void append_step_header(const WriteHeader& request, ByteBuffer& output) {
  const WriteFlags flags{request.is_add,         request.is_repair, request.is_restore,
                         request.overrides_loss, /*is_traced=*/0,   request.is_veto};
  const auto append_commit = [&](CommitMode mode) {
    output.append_value(CommitHeader{CommandKind::Commit, flags, request.type, request.edge_count,
                                     mode, request.version, request.expiry});
  };
  const auto append_finalize = [&](Decision decision) {
    output.append_value(FinalizeHeader{CommandKind::Finalize, decision, request.type,
                                       request.edge_count, request.version, request.expiry});
  };
  switch (request.step) {
    case WriteStep::Prepare:
      return output.append_value(PrepareHeader{CommandKind::Prepare, flags, request.type,
                                               request.edge_count, request.version,
                                               request.expiry});
    case WriteStep::Commit:
      return append_commit(CommitMode::Commit);
    case WriteStep::Query:
      return append_commit(CommitMode::Query);
    case WriteStep::Veto:
      return append_commit(CommitMode::Veto);
    case WriteStep::Confirm:
      return append_finalize(Decision::Confirm);
    case WriteStep::ExpireRepair:
      return append_finalize(Decision::ExpireRepair);
    case WriteStep::Abort:
      return append_finalize(Decision::Abort);
    case WriteStep::CancelRestore:
      return append_finalize(Decision::CancelRestore);
    case WriteStep::Refuse:
      return append_finalize(Decision::Refuse);
    default:
      fail_check(__FILE__, __LINE__, "write step {} has no command",
                 static_cast<int>(request.step));
  }
}

}  // namespace

void append_command(const WriteCommand& command, bool is_retry, ByteBuffer& output) {
  const WriteHeader& request = command.get_header();
  if (request.step == WriteStep::Begin) return append_begin(command, is_retry, output);
  if (request.step == WriteStep::ClaimType) {
    return output.append_value(ClaimTypeHeader{
        .records_claim = request.is_add, .type = request.type, .name_hash = request.version});
  }
  append_step_header(request, output);
  for (size_t index = 0; index < request.edge_count; ++index) {
    const EdgeRecord record = command.get_record(index);
    output.append_value(StepEdge{record.source, record.target, record.time_ms});
  }
}

std::string format_index_command(const ListId& list, std::string_view link_suffixes) {
  const BuildIndexHeader header{
      .type = list.type,
      .link_count = static_cast<uint32_t>(link_suffixes.size() / link_size_bytes),
      .source = list.vertex};
  return std::string(view_bytes(header)).append(link_suffixes);
}

}  // namespace hivegraph::graph
