#include "cli/data_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>

#include "bulk/edge_list/field.h"
#include "bulk/exporter.h"
#include "bulk/file.h"
#include "bulk/importer.h"
#include "bulk/purge.h"
#include "bulk/verify/verifier.h"
#include "cli/report_command.h"

namespace hivegraph::cli {
namespace {

using Json = nlohmann::ordered_json;

// The options of all data subcommands. Each one binds those that it takes.
struct DataOptions : ReportOptions {
  std::string path;
  std::string edge_type;
  std::string vertex;
  bulk::ImportOptions import;
  bulk::PurgeOptions purge;
  bulk::Partition partition;
  bulk::BulkResources bulk_resources;
  bool is_bulk = false;
  bool aborts = false;
  bool dry_run = false;
  bool repair = false;
  bool keep = false;
  bool drop = false;
  std::string undo_output_path;
};

using DataFunction = absl::StatusOr<Report> (*)(const DataOptions&);

std::string format_time(uint64_t time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(static_cast<int64_t>(time_ms)),
                          absl::UTCTimeZone());
}

Report create_import_report(const bulk::ImportSummary& summary, std::string text) {
  Report report{std::move(text),
                {{"row_count", summary.row_count},
                 {"created_count", summary.created_count},
                 {"invalid_row_count", summary.invalid_row_count}}};
  if (summary.min_time_ms <= summary.max_time_ms) {
    report.text += fmt::format(" with times from {} to {}", format_time(summary.min_time_ms),
                               format_time(summary.max_time_ms));
    report.fields["min_time_ms"] = summary.min_time_ms;
    report.fields["max_time_ms"] = summary.max_time_ms;
  }
  if (summary.invalid_row_count > 0) {
    report.status = absl::InvalidArgumentError(
        fmt::format("{} invalid rows were skipped", summary.invalid_row_count));
  }
  return report;
}

Report abort_bulk_import(bulk::ClientPool& pool, const std::string& edge_type) {
  const bool is_aborted = bulk::abort_bulk_load(pool.get_control_client(), edge_type);
  return {is_aborted ? fmt::format("Aborted the bulk load of {}", edge_type)
                     : fmt::format("Edge type {} has no unfinished bulk load", edge_type),
          {{"is_aborted", is_aborted}}};
}

absl::StatusOr<Report> run_bulk_import(const bulk::ImportOptions& import,
                                       const DataOptions& options, bulk::ClientPool& pool) {
  bulk::BulkResources resources = options.bulk_resources;
  resources.connection_count = options.connection_count;
  ASSIGN_OR_RETURN(const auto summary, bulk::import_edges_in_bulk(import, resources, pool));
  const std::string edge_count_text =
      summary.awaits_other_partitions
          ? "the type opens when the other partitions have finished"
          : fmt::format("{} new edges{}", summary.created_count,
                        import.partition.count > 1 ? " from all partitions" : "");
  Report report = create_import_report(
      summary, fmt::format("Imported {} rows ({})", summary.row_count, edge_count_text));
  report.fields["is_complete"] = !summary.awaits_other_partitions;
  return report;
}

absl::StatusOr<Report> run_import(const DataOptions& options) {
  bulk::ImportOptions import = options.import;
  if (import.paths.empty() && !options.aborts)
    return absl::InvalidArgumentError("FILE is required");
  import.partition = options.partition;
  // Reading ahead would hold back the rows of a slow pipe.
  if (import.max_rows_per_second == 0) {
    import.format.thread_count = options.bulk_resources.get_thread_count();
  }
  if (options.dry_run) {
    ASSIGN_OR_RETURN(const auto summary, bulk::import_edges(import, nullptr));
    return create_import_report(summary, fmt::format("Parsed {} valid rows", summary.row_count));
  }
  bulk::ClientPool pool = open_pool(options);
  RETURN_IF_ERROR(
      bulk::check_edge_type_exists(pool.get_control_client(), options.import.format.edge_type));
  if (options.aborts) return abort_bulk_import(pool, import.format.edge_type);
  if (options.is_bulk) return run_bulk_import(import, options, pool);
  ASSIGN_OR_RETURN(const auto summary, bulk::import_edges(import, &pool));
  Report report = create_import_report(
      summary, fmt::format("Imported {} rows ({}{} new edges)", summary.row_count,
                           pool.get_retry_count() > 0 ? "at least " : "", summary.created_count));
  report.fields["retry_count"] = pool.get_retry_count();
  return report;
}

absl::StatusOr<Report> run_export(const DataOptions& options) {
  // This precedes the connections, because /dev/fd/N could name one of their descriptors.
  ASSIGN_OR_RETURN(const auto file, bulk::OutputFile::create(options.path));
  bulk::ClientPool pool = open_pool(options);
  ASSIGN_OR_RETURN(const uint64_t count,
                   bulk::export_edges(pool, options.edge_type, options.partition, *file));
  return Report{fmt::format("Exported {} edges", count),
                {{"edge_count", count}},
                absl::OkStatus(),
                /*uses_standard_error=*/bulk::is_standard_output(options.path)};
}

absl::StatusOr<Report> run_purge(const DataOptions& options) {
  ASSIGN_OR_RETURN(const uint64_t vertex, bulk::parse_vertex_id("VERTEX", options.vertex));
  bulk::ClientPool pool = open_pool(options);
  ASSIGN_OR_RETURN(const auto lists, bulk::purge_vertex(pool, vertex, options.purge));
  Report report{.fields = {{"lists", Json::array()}}};
  uint64_t edge_count = 0;
  for (const bulk::PurgedList& list : lists) {
    if (list.edge_count == 0) continue;
    const std::string direction = absl::AsciiStrToLower(get_direction_name(list.direction));
    report.text += fmt::format("{} {}: {} edges\n", list.edge_type, direction, list.edge_count);
    report.fields["lists"].push_back(
        {{"type", list.edge_type}, {"direction", direction}, {"edge_count", list.edge_count}});
    edge_count += list.edge_count;
  }
  const bool is_dry_run = options.purge.is_dry_run;
  report.text += fmt::format("{} {} edges of vertex {}", is_dry_run ? "Would remove" : "Removed",
                             edge_count, vertex);
  report.fields["selected_count"] = edge_count;
  report.fields["removed_count"] = is_dry_run ? 0 : edge_count;
  return report;
}

absl::StatusOr<Report> run_undo(const DataOptions& options) {
  bulk::ClientPool pool = open_pool(options);
  ASSIGN_OR_RETURN(const auto summary, bulk::undo_repair(pool.get_control_client(), options.path));
  return Report{
      fmt::format("Added {} edges and removed {}; skipped {} that have changed since the repair",
                  summary.added_count, summary.removed_count, summary.skipped_count),
      {{"added_count", summary.added_count},
       {"removed_count", summary.removed_count},
       {"skipped_count", summary.skipped_count}}};
}

bulk::RepairOptions get_repair_options(const DataOptions& options) {
  bulk::RepairOptions repair{options.undo_output_path};
  if (repair.undo_path.empty()) {
    repair.undo_path =
        absl::FormatTime("hivegraph-repair-%Y%m%dT%H%M%E3SZ.tsv", absl::Now(), absl::UTCTimeZone());
  }
  if (options.keep) repair.without_evidence = bulk::Resolution::Keep;
  if (options.drop) repair.without_evidence = bulk::Resolution::Drop;
  return repair;
}

void add_repair_summary(const bulk::RepairSummary& summary, const std::string& undo_path,
                        Report& report) {
  report.text += fmt::format("Repaired {} edges\n", summary.repaired_count);
  if (summary.restored_without_properties_count > 0) {
    report.text +=
        fmt::format("Restored {} edges without their properties; standard error lists them\n",
                    summary.restored_without_properties_count);
  }
  if (summary.removed_count + summary.restored_count == 0) return;
  report.fields["undo_file"] = undo_path;
  report.text +=
      fmt::format("Removed {} edges and restored {}; `hivegraph verify --undo {}` reverses that\n",
                  summary.removed_count, summary.restored_count, undo_path);
}

absl::StatusOr<Report> run_verify(const DataOptions& options) {
  if (!options.path.empty()) return run_undo(options);
  bulk::ClientPool pool = open_pool(options);
  const auto repair = options.repair ? std::optional(get_repair_options(options)) : std::nullopt;
  ASSIGN_OR_RETURN(const auto summary, bulk::verify_cluster(pool, repair, options.partition));
  Report report{.fields = {{"forward_link_count", summary.forward_link_count},
                           {"reverse_link_count", summary.reverse_link_count},
                           {"list_count", summary.list_count},
                           {"changing_list_count", summary.changing_list_count},
                           {"shard_count", summary.shard_count},
                           {"checksum_error", summary.checksum_error},
                           {"finding_count", summary.finding_count},
                           {"repaired_count", summary.repair.repaired_count},
                           {"undecided_count", summary.repair.undecided_count},
                           {"removed_count", summary.repair.removed_count},
                           {"restored_count", summary.repair.restored_count},
                           {"restored_without_properties_count",
                            summary.repair.restored_without_properties_count},
                           {"findings", summary.findings}}};
  for (const std::string& finding : summary.findings) report.text += finding + "\n";
  if (summary.changing_list_count > 0) {
    report.text += fmt::format("Skipped the degrees of {} lists that were being written\n",
                               summary.changing_list_count);
  }
  if (!summary.checksum_error.empty()) {
    report.text += fmt::format("Skipped the comparison of replicas: {}\n", summary.checksum_error);
  }
  if (repair) add_repair_summary(summary.repair, repair->undo_path, report);
  report.text += fmt::format("Found {} inconsistencies in {} edges, {} lists and {} shards",
                             summary.finding_count, summary.forward_link_count, summary.list_count,
                             summary.shard_count);
  const uint64_t count = summary.finding_count - summary.repair.repaired_count;
  if (summary.repair.undecided_count > 0) {
    report.status = absl::FailedPreconditionError(fmt::format(
        "{} inconsistencies remain. For {} edges, no intact shard shows whether they were added or "
        "removed: repeat the repair with --keep to restore them, or with --drop to remove them",
        count, summary.repair.undecided_count));
  } else if (count > 0) {
    report.status = absl::DataLossError(fmt::format("{} inconsistencies remain", count));
  } else if (!summary.checksum_error.empty()) {
    report.status = absl::UnavailableError("the replicas were not compared");
  }
  return report;
}

void add_import_options(CLI::App& command, DataOptions& options) {
  bulk::EdgeListOptions& format = options.import.format;
  const auto set_time_unit = [&format](const std::string& name) {
    format.time.unit = bulk::parse_time_unit(name);
    if (format.time.unit) return;
    throw CLI::ValidationError("--time-unit",
                               fmt::format("must be s, ms, us or ns, got '{}'", name));
  };
  command
      .add_option("FILE", options.import.paths,
                  "Text or gzip files, or directories; - is standard input")
      ->check(require_local_file());
  command.add_option("--type", format.edge_type, "Edge type")->required();
  command
      .add_option("--columns", format.columns,
                  "Roles in file order (skip,target,source,time), or ROLE=COLUMN items with names "
                  "or numbers (source=fan,target=3). Default: detected")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option_function<std::string>("--time-unit", set_time_unit,
                                           "s, ms, us or ns. Default: detected");
  command.add_option("--time-format", format.time.format, "strptime pattern, such as %d/%m/%Y")
      ->excludes("--time-unit");
  command.add_flag("--allow-future-times", format.time.allow_future_times,
                   "Accept times that are more than a day ahead");
  const std::map<std::string, bulk::Quoting> quotings = {{"double", bulk::Quoting::Double},
                                                         {"backslash", bulk::Quoting::Backslash},
                                                         {"none", bulk::Quoting::None}};
  command
      .add_option_function<std::string>(
          "--quoting",
          [&format, quotings](const std::string& name) { format.quoting = quotings.at(name); },
          "How quotes inside fields are escaped. Default: detected")
      ->check(CLI::IsMember(quotings));
  const std::map<std::string, char> delimiters = {
      {",", ','},    {";", ';'},
      {"|", '|'},    {"::", bulk::double_colon_delimiter},
      {"tab", '\t'}, {"space", bulk::whitespace_delimiter}};
  command
      .add_option_function<std::string>(
          "--delimiter",
          [&format, delimiters](const std::string& name) {
            format.delimiter = delimiters.at(name);
          },
          "What separates the columns. Default: detected")
      ->check(CLI::IsMember(delimiters));
  command.add_option("--rate", options.import.max_rows_per_second, "Maximum rows per second")
      ->check(CLI::Range(1, 1'000'000'000));
  command.add_flag("--allow-rounded-ids", format.allow_rounded_ids,
                   "Accept a file whose long IDs look rounded to 15 digits");
  command.add_flag("--dry-run", options.dry_run, "Check the files without contacting a cluster");
  CLI::Option* partition = add_partition_option(command, options.partition);
  CLI::Option* bulk =
      command
          .add_flag("--bulk", options.is_bulk,
                    "Fill an empty type several times faster; it is unavailable until the end")
          ->excludes("--rate");
  command.add_flag("--abort", options.aborts, "Cancel an unfinished bulk import of --type")
      ->needs(bulk)
      ->excludes("--dry-run");
  command
      .add_flag("--separate-inputs", options.import.has_separate_inputs,
                "Each partition has its own files, and imports all of their rows")
      ->needs(bulk, partition);
  add_bulk_memory_option(command, options.bulk_resources)->needs(bulk);
}

void add_purge_options(CLI::App& command, bulk::PurgeOptions& options) {
  const auto set_direction = [&options](const std::string& text) {
    const std::string name = absl::AsciiStrToLower(text);
    if (name != "in" && name != "out") {
      throw CLI::ValidationError("--direction", fmt::format("must be in or out, got '{}'", text));
    }
    options.direction = name == "in" ? client::Direction::In : client::Direction::Out;
  };
  command.add_option("--type", options.edge_types, "Only this edge type; can be repeated")
      ->allow_extra_args(false);
  command.add_option_function<std::string>("--direction", set_direction,
                                           "Only the edges to (in) or from (out) the vertex");
  add_time_option(command, "--since", options.since_ms, "Only edges with this time or a later one");
  add_time_option(command, "--until", options.until_ms,
                  "Only edges with this time or an earlier one");
  command.add_flag("--dry-run", options.is_dry_run, "Count the edges without removing them");
}

}  // namespace

void add_data_commands(CLI::App& app) {
  const auto options = std::make_shared<DataOptions>();
  const auto add_data_command = [&](const char* name, const char* description,
                                    DataFunction run) -> CLI::App& {
    return add_report_command(app, name, description, *options, [=] { return run(*options); });
  };

  add_import_options(add_data_command("import", "Add the edges of edge-list files", run_import),
                     *options);

  CLI::App& export_command =
      add_data_command("export", "Write one type's edges as CSV", run_export);
  export_command.add_option("FILE", options->path, "- is standard output; *.gz is compressed")
      ->required()
      ->check(require_local_file());
  export_command.add_option("--type", options->edge_type, "Edge type")->required();
  add_partition_option(export_command, options->partition);

  CLI::App& purge = add_data_command("purge", "Remove the edges from and to a vertex", run_purge);
  purge.add_option("VERTEX", options->vertex, "Vertex ID")->required();
  add_purge_options(purge, options->purge);

  CLI::App& verify = add_data_command(
      "verify", "Compare both directions, indexes, degrees and replicas, online", run_verify);
  CLI::Option* repair = verify.add_flag(
      "--repair", options->repair,
      "Restore or remove each inconsistent edge, as its copies in intact shards show, and let "
      "recovered or restored shards accept writes again");
  CLI::Option* keep =
      verify.add_flag("--keep", options->keep, "Restore the edges that no intact shard decides")
          ->needs(repair);
  verify.add_flag("--drop", options->drop, "Remove the edges that no intact shard decides")
      ->needs(repair)
      ->excludes(keep);
  verify
      .add_option("--undo-file", options->undo_output_path,
                  "New file that records each change first; default: hivegraph-repair-TIME.tsv")
      ->check(require_local_path())
      ->check(CLI::NonexistentPath)
      ->needs(repair);
  verify.add_option("--undo", options->path, "Reverse the changes in this undo file")
      ->check(CLI::ExistingFile)
      ->excludes(repair);
  add_partition_option(verify, options->partition)->excludes(repair, "--undo");
}

}  // namespace hivegraph::cli
