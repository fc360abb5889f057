// Prints the data of a replica that a node has kept under superseded/.
#include <absl/strings/escaping.h>

#include "cli/command.h"
#include "cli/operator_commands.h"
#include "cluster/data_directory.h"
#include "cluster/metadata.h"
#include "cluster/record_file.h"
#include "graph/changes/change_messages.h"
#include "graph/layout/link_rows.h"
#include "graph/shard/commands.h"
#include "kv/key_value_service.h"
#include "kv/persistence/superseded_replica.h"
#include "kv/replica/entry_format.h"
#include "legacy/block_list.h"
#include "legacy/graph_commands.h"
#include "legacy/key_value_commands.h"
#include "runtime/system_runtime.h"

namespace hivegraph::cli {
namespace {

class ReplicaPrinter {
 public:
  ReplicaPrinter(KeyRange range, cluster::ClusterView view)
      : range_(std::move(range)), view_(std::move(view)) {}

  void print_row(const storage::Mutation& row) const {
    if (row.family == storage::RowFamily::General) {
      print_general_row(row.key, row.value);
    } else if (row.key.size() == graph::position_key_size_bytes) {
      print_link(graph::Section::from_key(row.key),
                 graph::load_suffix(&row.key[graph::section_key_size_bytes]));
    }
  }

  // For a key and a value of the engines of store versions 1 to 6.
  void print_legacy_row(std::string_view key, std::string_view value) const {
    if (print_general_row(key, value)) return;
    const bool is_header = key.size() == graph::section_key_size_bytes || key == range_.start;
    const auto section = graph::Section::from_key(key);
    if (section.get_kind() == graph::SectionKind::Index) return;
    const std::string_view links = is_header ? graph::legacy::get_header_links(value) : value;
    for (size_t offset = 0; offset < links.size(); offset += graph::link_size_bytes) {
      print_link(section, graph::load_link(&links[offset]));
    }
  }

  void print_entry(const raft::Entry& entry) const {
    if (entry.kind != raft::EntryKind::Command || kv::is_control_entry(entry)) return;
    std::vector<std::string_view> commands;
    const kv::EntryPayload payload = kv::parse_entry_payload(*entry.payload);
    kv::parse_commands(payload.body, commands);
    const bool is_legacy = payload.kind == kv::PayloadKind::LegacyCommands;
    for (const std::string_view command : commands) {
      if (!is_legacy && kv::is_change_message(command)) continue;
      if (range_.start.front() == graph::key_space_prefix) {
        is_legacy ? print_legacy_edge_command(command) : print_edge_command(command);
      } else if (range_.start.front() == kv::user_key_prefix) {
        is_legacy ? print_legacy_key_command(command) : print_key_command(command);
      }
    }
  }

 private:
  // Returns false if `key` can be that of a block of links.
  bool print_general_row(std::string_view key, std::string_view value) const {
    if (key.front() == kv::user_key_prefix) {
      print_key("key", key, value.substr(kv::value_marker_size_bytes));
    }
    if (key.front() != graph::key_space_prefix || graph::is_tombstone_key(key) ||
        graph::is_add_record_key(key) || graph::find_stored_partition(key)) {
      return true;
    }
    if (key.size() != graph::properties_key_size_bytes) return false;
    const auto section = graph::Section::from_key(key);
    const auto link = section.parse_position_key(key.substr(0, graph::position_key_size_bytes));
    print_edge("properties",
               {section.get_type(), graph::invert_vertex_hash(section.get_vertex_hash()),
                link.value_or(graph::max_link).neighbor},
               0, value);
    return true;
  }

  void print_link(const graph::Section& section, graph::Link link) const {
    const graph::VertexId vertex = graph::invert_vertex_hash(section.get_vertex_hash());
    if (section.get_kind() == graph::SectionKind::Forward) {
      print_edge("out", {section.get_type(), vertex, link.neighbor}, link.time_ms, "");
    } else if (section.get_kind() == graph::SectionKind::Reverse) {
      print_edge("in", {section.get_type(), link.neighbor, vertex}, link.time_ms, "");
    }
  }

  static void print_key(std::string_view kind, std::string_view key, std::string_view value) {
    fmt::print("{}\t{}\t{}\n", kind, absl::CEscape(std::string(key.substr(1))),
               absl::CEscape(std::string(value)));
  }

  void print_edge(std::string_view kind, const graph::EdgeId& edge, uint64_t time_ms,
                  std::string_view properties) const {
    const auto type = static_cast<cluster::NameId>(edge.type);
    const std::optional<uint16_t> index = view_.find_name_index(type);
    fmt::print("{}\t{}\t{}\t{}\t{}\t{}\n", kind, index ? view_.names[*index] : std::to_string(type),
               edge.source, edge.target, time_ms, absl::CEscape(std::string(properties)));
  }

  static void print_key_command(std::string_view bytes) {
    const auto [header, key, value, predecessor, fields] =
        kv::KeyValueCommand::parse_command(bytes);
    if (header.action == kv::KeyValueAction::Delete) print_key("delete", key, "");
    if (header.action == kv::KeyValueAction::Put) {
      print_key("put", key, value.substr(kv::value_marker_size_bytes));
    }
  }

  static void print_legacy_key_command(std::string_view bytes) {
    constexpr std::array names = {"put", "put-if-absent", "compare-and-swap", "delete"};
    const auto [expiry, nonce, write] = decode_trusted<kv::legacy::StoredCommand>(bytes);
    if (expiry == ClusterTime()) return;
    print_key(names.at(static_cast<size_t>(write.operation)), write.key, write.value);
  }

  void print_write(bool is_add, graph::EdgeType type, const graph::EdgeRecord& record,
                   std::string_view properties) const {
    print_edge(is_add ? "add" : "remove", record.get_edge(type), record.time_ms, properties);
  }

  void print_edge_command(std::string_view bytes) const {
    using enum graph::EdgeOperation;
    const graph::CommandKind kind = graph::get_command_kind(bytes);
    if (kind == graph::CommandKind::Begin) {
      const graph::BeginCommand command(bytes);
      const graph::BeginHeader& header = command.get_header();
      if (header.operation == Restore || header.operation == FollowIndex) return;
      for (size_t index = 0; index < header.edge_count; ++index) {
        print_write(header.operation == Add || header.operation == RepairAdd, header.type,
                    command.get_edge(index).record,
                    kv::parse_fields(command.get_fields()).properties.value_or(""));
      }
    } else if (kind == graph::CommandKind::Commit) {
      const graph::CommitCommand command(bytes);
      const graph::CommitHeader& header = command.get_header();
      if (header.mode != graph::CommitMode::Commit || header.flags.is_repair != 0) return;
      for (size_t index = 0; index < header.edge_count; ++index) {
        print_write(header.flags.is_add != 0, header.type, command.get_edge(index).get_record(),
                    "");
      }
    }
  }

  void print_legacy_edge_command(std::string_view bytes) const {
    using graph::legacy::Step;
    const auto step = load_value<Step>(bytes.data());
    if (step != Step::Begin && step != Step::Commit) return;
    ByteReader input(bytes);
    const auto header = input.read_value<graph::legacy::CommandHeader>();
    ByteReader records(input.read_bytes(header.edge_count * sizeof(graph::EdgeRecord)));
    while (!records.empty() && header.is_repair == 0) {
      print_write(header.is_add != 0, header.type, records.read_value<graph::EdgeRecord>(),
                  input.get_remaining());
    }
  }

  KeyRange range_;
  cluster::ClusterView view_;
};

// Returns an empty view if the replica's directory has been moved out of its data directory.
cluster::ClusterView read_view(const std::string& replica_directory) {
  const auto page = cluster::read_record_file<cluster::ChangePage>(
      get_system_file_system(),
      fmt::format("{}/../../store/{}", replica_directory, cluster::metadata_file_name));
  cluster::Metadata metadata;
  if (page.ok()) {
    for (const auto& change : page->changes) metadata.apply_change(change);
  }
  return metadata.create_view();
}

absl::Status print_replica(const std::string& directory) {
  FileSystem& file_system = get_system_file_system();
  ASSIGN_OR_RETURN(const std::string payload,
                   cluster::read_record_payload(file_system, directory + "/replica"));
  ByteReader input(payload);
  kv::SupersededReplica replica;
  uint64_t row_file_count = 0;
  read_encoded(input, replica);
  if (!input.empty()) read_encoded(input, row_file_count);
  if (!input.ok()) return absl::DataLossError(directory + "/replica is malformed");
  const ReplicaPrinter printer(
      replica.record.state.value_or(kv::SupersededReplica::State{}).descriptor.range,
      read_view(directory));
  for (size_t index = 0;; ++index) {
    const auto rows =
        cluster::read_record_payload(file_system, fmt::format("{}/rows-{}", directory, index));
    if (absl::IsNotFound(rows.status()) && index >= row_file_count) break;
    RETURN_IF_ERROR(rows.status());
    for (ByteReader reader(*rows); !reader.empty();) {
      if (replica.has_logical_rows) {
        printer.print_row(storage::MutationBatch::read_mutation(reader));
      } else {
        const std::string_view key = reader.read_string();
        printer.print_legacy_row(key, reader.read_string());
      }
    }
  }
  for (const raft::Entry& entry : replica.record.raft.entries) printer.print_entry(entry);
  return absl::OkStatus();
}

}  // namespace

void add_superseded_command(CLI::App& app) {
  const auto directory = std::make_shared<std::string>();
  add_command(app, "print-superseded", "Print a replica that a node has kept under superseded/",
              [directory] { return print_replica(*directory); })
      .add_option("directory", *directory, "A shard-* or entries-* directory")
      ->required();
}

}  // namespace hivegraph::cli
