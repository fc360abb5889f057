#include "server/commands/commands.h"

#include "server/services.h"

namespace hivegraph::server {
namespace {

using enum CommandKind;

constexpr CommandSpec commands[] = {
    {"EDGE.PAGE", 3, 15, Role::Read, Keyed, read_page},
    {"EDGE.ADD", 3, 10, Role::Write, Keyed, add_edge},
    {"EDGE.REMOVE", 3, 5, Role::Write, Keyed, remove_edge},
    {"EDGE.GET", 3, 3, Role::Read, Keyed, get_edge},
    {"EDGE.EXISTS", 4, max_argument_count, Role::Read, Keyed, check_edges},
    {"EDGE.HASLINK", 5, 5, Role::Read, Keyed, check_link},
    {"EDGE.DEGREE", 3, 7, Role::Read, Keyed, get_degree},
    {"EDGE.CURSORS", 4, 8, Role::Read, Keyed, get_cursors},
    {"EDGE.MERGE", 3, max_argument_count, Role::Read, Keyed, merge_lists, /*is_wide_read=*/true},
    {"EDGE.INTERSECT", 6, 10, Role::Read, Keyed, intersect_lists},
    {"EDGE.LOCATE", 3, 3, Role::Read, Keyed, locate_list},
    {"EDGE.VERTICES", 3, 6, Role::Read, Keyed, list_vertices},
    {"EDGE.LISTS", 2, 6, Role::Read, Keyed, enumerate_lists},
    {"EDGE.INDEX", 4, 4, Role::Read, Keyed, read_index},
    {"EDGE.ADDMANY", 2, 3, Role::Write, Bulk, add_many_edges},
    {"EDGE.REPAIR", 4, 5, Role::Admin, Keyed, repair_edge},
    {"EDGE.LOSSES", 1, 1, Role::Read, Keyed, list_losses},
    {"EDGE.ENDREPAIR", 2, 2, Role::Admin, Keyed, end_repair},
    {"EDGE.TYPES", 0, 1, Role::Read, Local, list_types},
    {"EDGE.ROUTES", 0, 0, Role::Read, Local, list_routes},
    {"EDGE.CREATETYPE", 1, 3, Role::Admin, Exclusive, create_type},

    {"KV.GET", 1, 1, Role::Read, Keyed, get_value},
    {"KV.PUT", 2, 3, Role::Write, Keyed, put_value},
    {"KV.DELETE", 1, 1, Role::Write, Keyed, delete_value},
    {"KV.CAS", 3, 3, Role::Write, Keyed, swap_value},
    {"KV.SCAN", 3, 3, Role::Read, Keyed, scan_values},
    {"KV.LOSSES", 1, 1, Role::Read, Keyed, list_key_value_losses},

    {"HELLO", 0, 6, Role::None, Exclusive, negotiate_protocol},
    {"AUTH", 1, 2, Role::None, Exclusive, authenticate_session},
    {"QUIT", 0, 0, Role::None, Local, quit_session},
    {"PING", 0, 1, Role::Read, Local, answer_ping},
    {"ECHO", 1, 1, Role::Read, Local, echo_message},
    {"INFO", 0, 16, Role::Read, Local, get_info},
    {"COMMAND", 0, 64, Role::Read, Local, describe_commands},
    {"CLIENT", 1, 16, Role::Read, Local, configure_client},
    {"SELECT", 1, 1, Role::Read, Local, select_database},
    {"CONFIG", 1, 16, Role::Read, Local, get_config},

    {"ADMIN.STATUS", 0, 0, Role::Read, Local, get_cluster_status},
    {"ADMIN.SHARDS", 0, 0, Role::Read, Local, list_shards},
    {"ADMIN.HOT", 0, 0, Role::Read, Local, list_hot_lists},
    {"ADMIN.OKTOSTOP", 1, 2, Role::Read, Exclusive, list_dependent_shards},
    {"ADMIN.CHECKSUM", 0, 1, Role::Read, Local, compare_checksums},
    {"ADMIN.INIT", 1, 1, Role::Admin, Exclusive, initialize_cluster},
    {"ADMIN.DECOMMISSION", 1, 1, Role::Admin, Exclusive, decommission_node},
    {"ADMIN.SPLIT", 1, 2, Role::Admin, Exclusive, split_shard},
    {"ADMIN.MERGE", 1, 1, Role::Admin, Exclusive, merge_shard},
    {"ADMIN.MOVE", 3, 3, Role::Admin, Exclusive, move_replica},
    {"ADMIN.TRANSFER", 2, 2, Role::Admin, Exclusive, transfer_leader},
    {"ADMIN.RECOVER", 1, 1, Role::Admin, Exclusive, recover_shards},
};

}  // namespace

const CommandTable& get_command_table() {
  static const CommandTable table(commands);
  return table;
}

bool require_cluster(Request& request) {
  if (request.get_services().get_view().cluster_id != 0) return true;
  request.fail(ErrorKind::Unavailable,
               request.get_services().get_administration().describe_missing_cluster());
  return false;
}

}  // namespace hivegraph::server
