#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <optional>

#include "bulk/backup/backup.h"
#include "bulk/backup/restore.h"
#include "cli/data_commands.h"
#include "cli/report_command.h"

namespace hivegraph::cli {
namespace {

using Json = nlohmann::ordered_json;

struct BackupCommandOptions : ReportOptions {
  bulk::BackupOptions backup;
};

struct RestoreCommandOptions : ReportOptions {
  bulk::RestoreSelection selection;
  bulk::BulkResources resources;
  bool resumes = false;
  bool is_dry_run = false;
};

// `end_time_ms` is zero for a backup without changes.
Report create_report(std::string_view action, const bulk::BackupCounts& counts, size_t type_count,
                     uint64_t end_time_ms, bool is_increment = false) {
  Report report{std::string(action),
                {{"edge_count", counts.edge_count},
                 {"type_count", type_count},
                 {"key_count", counts.key_count},
                 {"change_count", counts.change_count},
                 {"end_time_ms", end_time_ms == 0 ? Json() : Json(end_time_ms)}}};
  if (!is_increment) {
    report.text += fmt::format(" {} edges of {} types and {} keys{}", counts.edge_count, type_count,
                               counts.key_count, end_time_ms == 0 ? "" : ", and");
  }
  if (end_time_ms == 0) return report;
  report.text += fmt::format(" {} changes up to {}", counts.change_count,
                             bulk::format_commit_time(end_time_ms));
  return report;
}

absl::StatusOr<Report> run_backup(const BackupCommandOptions& options) {
  bulk::ClientPool pool = open_pool(options);
  ASSIGN_OR_RETURN(const auto manifests, bulk::create_backup(pool, options.backup));
  bulk::BackupCounts counts;
  uint64_t end_time_ms = UINT64_MAX;
  for (const bulk::Manifest& manifest : manifests) {
    counts.add_manifest(manifest);
    end_time_ms = std::min(end_time_ms, manifest.changes ? manifest.changes->end_time_ms : 0);
  }
  return create_report("Backed up", counts, manifests.back().edge_types.size(), end_time_ms,
                       /*is_increment=*/!options.backup.base_directory.empty());
}

// CHANGES.MARKPURGE accepts any bytes. Returns null unless they are JSON of a small depth, because
// the size of an indented report grows with the square of that.
Json parse_purge_filters(const std::string& filters) {
  constexpr int max_depth = 8;
  bool is_too_deep = false;
  const auto check_depth = [&](int depth, Json::parse_event_t, Json&) {
    is_too_deep |= depth > max_depth;
    return !is_too_deep;
  };
  const Json fields = Json::parse(filters, check_depth, /*allow_exceptions=*/false);
  return is_too_deep || fields.is_discarded() ? Json() : fields;
}

absl::StatusOr<Report> run_restore(const RestoreCommandOptions& options) {
  ASSIGN_OR_RETURN(const auto chains, bulk::validate_chains(options.selection));
  std::optional<bulk::ClientPool> pool;
  if (!options.is_dry_run) pool.emplace(options.connection, options.connection_count);
  bulk::BulkResources resources = options.resources;
  resources.connection_count = options.connection_count;
  const auto mode = options.resumes ? bulk::RestoreMode::Resume : bulk::RestoreMode::Start;
  ASSIGN_OR_RETURN(
      const auto summary,
      bulk::restore_backup(pool ? &*pool : nullptr, options.selection, chains, mode, resources));
  Report report = create_report(options.is_dry_run ? "Validated" : "Restored", summary.counts,
                                summary.type_count, summary.until_ms);
  if (summary.awaits_other_partitions) report.text += "; other partitions have yet to finish";
  report.fields["is_complete"] = !summary.awaits_other_partitions;
  report.fields["later_purges"] = Json::array();
  std::string purge_lines;
  for (const auto& [vertex, time_ms, filters] : summary.later_purges) {
    const Json fields = parse_purge_filters(filters);
    purge_lines +=
        fmt::format("The later purge of vertex {} at {} is not applied; its filters are {}\n",
                    vertex, bulk::format_commit_time(time_ms), fields.dump());
    report.fields["later_purges"].push_back(
        {{"vertex", fmt::to_string(vertex)}, {"commit_time_ms", time_ms}, {"filters", fields}});
  }
  report.text.insert(0, purge_lines);
  return report;
}

std::string validate_nonempty_path(const std::string& path) {
  return path.empty() ? "must not be empty" : "";
}

void add_backup_command(CLI::App& app) {
  const auto options = std::make_shared<BackupCommandOptions>();
  CLI::App& command = add_report_command(app, "backup", "Back up edges, types and keys, online",
                                         *options, [options] { return run_backup(*options); });
  bulk::BackupOptions& backup = options->backup;
  command.add_option("DIR", backup.directory, "New or empty directory")
      ->required()
      ->check(require_local_path())
      ->check(validate_nonempty_path);
  command
      .add_option("--incremental", backup.base_directory,
                  "Only the changes since this backup; needs a retention that covers them")
      ->type_name("BASE")
      ->check(require_local_path())
      ->check(validate_nonempty_path);
  command.add_flag("--resume", backup.resumes, "Continue an interrupted backup in DIR");
  add_partition_option(command, backup.partition);
}

void add_restore_command(CLI::App& app) {
  const auto options = std::make_shared<RestoreCommandOptions>();
  CLI::App& command = add_report_command(app, "restore", "Load a backup into an empty cluster",
                                         *options, [options] { return run_restore(*options); });
  bulk::RestoreSelection& selection = options->selection;
  command
      .add_option("DIR", selection.directories, "A full backup, and then its increments in order")
      ->required()
      ->check(require_local_path())
      ->check(validate_nonempty_path);
  add_time_option(command, "--until", selection.until_ms,
                  "Restore the state at this commit time. Default: the end of the last backup");
  command.add_flag("--resume", options->resumes,
                   "Complete an interrupted restore of these backups");
  command.add_flag("--dry-run", options->is_dry_run,
                   "Check the backups without contacting a cluster");
  add_partition_option(command, selection.partition);
  add_bulk_memory_option(command, options->resources);
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  add_backup_command(app);
  add_restore_command(app);
}

}  // namespace hivegraph::cli
