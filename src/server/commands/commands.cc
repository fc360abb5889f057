#include "server/commands/commands.h"

#include "server/services.h"

namespace hivegraph::server {
namespace {

using enum CommandKind;

// clang-format off
constexpr CommandSpec commands[] = {
    {"EDGE.PAGE", 3, 15, Role::Read, Keyed, read_page,
     {3, "type OUT|IN vertex [LIMIT n] [CURSOR cursor] [SINCE ms] [UNTIL ms] [ASC] [WITHTIMES]"
      " [WITHPROPS] [PACKED] [ALLLINKS]",
      "Returns the next cursor and one page of a list, newest first."}},
    {"EDGE.ADD", 3, max_argument_count, Role::Write, Keyed, add_edge,
     {2, "type source target [TIME ms] [PROPS bytes] [DEADLINE unix_ms] [ALLOWFUTURE] [NX|XX]"
      " [MAXDEGREE n] [IF|UNLESS type source target]...",
      "Adds an edge. Returns 1 if it was created, or 0 if it existed."}},
    {"EDGE.REMOVE", 3, 11, Role::Write, Keyed, remove_edge,
     {2, "type source target [IFTIME ms] [DEADLINE unix_ms]",
      "Removes an edge. Returns 1 if it existed, else 0."}},
    {"EDGE.GET", 3, 3, Role::Read, Keyed, get_edge,
     {2, "type source target", "Returns the time and properties of an edge, or null."}},
    {"EDGE.EXISTS", 4, max_argument_count, Role::Read, Keyed, check_edges,
     {3, "type OUT|IN vertex neighbor...", "Returns 1 or 0 for the edge to each neighbor."}},
    {"EDGE.HASLINK", 5, 5, Role::Read, Keyed, check_link,
     {3, "type OUT|IN vertex neighbor time",
      "Returns 1 if the list holds exactly this link, else 0."}},
    {"EDGE.DEGREE", 3, 7, Role::Read, Keyed, get_degree,
     {3, "type OUT|IN vertex [SINCE ms] [UNTIL ms]", "Counts the links of a list."}},
    {"EDGE.CURSORS", 4, 8, Role::Read, Keyed, get_cursors,
     {3, "type OUT|IN vertex count [SINCE ms] [UNTIL ms]",
      "Returns cursors for a parallel scan of a list."}},
    {"EDGE.MERGE", 3, max_argument_count, Role::Read, Keyed, merge_lists,
     {4, "type OUT|IN count vertex... [LIMIT n] [CURSOR cursor] [SINCE ms] [UNTIL ms]",
      "Returns the newest links of several lists."},
     /*is_wide_read=*/true},
    {"EDGE.INTERSECT", 6, 10, Role::Read, Keyed, intersect_lists,
     {3, "type OUT|IN vertex type OUT|IN vertex [LIMIT n] [CURSOR cursor]",
      "Returns the neighbors that are in both lists."}},
    {"EDGE.LOCATE", 3, 3, Role::Read, Keyed, locate_list,
     {3, "type OUT|IN vertex", "Returns the shards and nodes that store a list."}},
    {"EDGE.VERTICES", 3, 7, Role::Read, Keyed, list_vertices,
     {1, "type OUT|IN cursor [WITHEMPTY] [PARTITION index count]",
      "Enumerates the vertices that have such a list."}},
    {"EDGE.LISTS", 2, 7, Role::Read, Keyed, enumerate_lists,
     {2, "OUT|IN cursor [WITHHIDDEN] [WITHEMPTY] [PARTITION index count]",
      "Enumerates the lists of all types."}},
    {"EDGE.DIGEST", 1, 11, Role::Read, Keyed, read_digest,
     {1, "cursor [LIMIT n] [PARTITION index count] [OWNER index count] [COPIES bitmap]",
      "Sums the hashes of a range of edges."}},
    {"EDGE.INDEX", 4, 4, Role::Read, Keyed, read_index,
     {2, "type source cursor limit", "Returns one page of a source's edge index."}},
    {"EDGE.ADDMANY", 2, 7, Role::Write, Bulk, add_many_edges,
     {1, "type packed [ALLOWFUTURE] [DEADLINE unix_ms]",
      "Adds packed (source, target, time) triples. Returns the number created."}},
    {"EDGE.REPAIR", 4, 9, Role::Admin, Keyed, repair_edge,
     {2, "type source target time [INDEX|ADD|REMOVE] [DEADLINE unix_ms]",
      "Makes the index and both links of an edge agree."}},
    {"EDGE.LOSSES", 1, 1, Role::Read, Keyed, list_losses,
     {1, "cursor", "Lists the recoveries and restores of one shard of edges."}},
    {"EDGE.INTEGRITY", 4, 4, Role::Read, Keyed, get_integrity,
     {2, "type source target time", "Tells which copies of an edge have an unrepaired loss."}},
    {"EDGE.ENDREPAIR", 2, 2, Role::Admin, Keyed, end_repair,
     {1, "cursor id", "Ends a loss, so that its range accepts writes."}},
    {"EDGE.TYPES", 0, 1, Role::Read, Local, list_types,
     {0, "[WITHIDS]", "Lists the edge types."}},
    {"EDGE.ROUTES", 0, 0, Role::Read, Local, list_routes,
     {0, "", "Returns the leader of each range of vertex hashes."}},
    {"EDGE.CREATETYPE", 1, 3, Role::Admin, Exclusive, create_type,
     {1, "name [INDEX n]", "Creates an edge type unless it exists."}},

    {"BULK.BEGIN", 4, 7, Role::Write, Bulk, begin_bulk_run,
     {1, "type run index count [UNIQUE] [INPUT fingerprint]",
      "Starts or joins a bulk load of an empty edge type. Returns its status."}},
    {"BULK.STATUS", 1, 1, Role::Read, Bulk, describe_bulk_run,
     {1, "type", "Returns the status of the type's last bulk load."}},
    {"BULK.PLAN", 3, max_argument_count, Role::Write, Bulk, plan_bulk_run,
     {1, "type weight packed [type weight packed]...",
      "Splits shards for the sampled edges of bulk loads. Returns the number of changes left."}},
    {"BULK.ROWS", 3, 3, Role::Write, Bulk, load_bulk_rows,
     {1, "type token rows", "Stores a batch of links and properties of a bulk load."}},
    {"BULK.FINISH", 3, 3, Role::Write, Bulk, finish_bulk_partition,
     {1, "type token index", "Declares a partition of a bulk load stored. Returns its status."}},
    {"BULK.ABORT", 1, 1, Role::Write, Bulk, abort_bulk_run,
     {1, "type", "Cancels the type's bulk load. Returns its status."}},

    {"KV.GET", 1, 1, Role::Read, Keyed, get_value,
     {1, "key", "Returns the value of a key, or null."}},
    {"KV.PUT", 2, 7, Role::Write, Keyed, put_value,
     {1, "key value [NX] [DEADLINE unix_ms]", "Sets a key; with NX, only if it is absent."}},
    {"KV.DELETE", 1, 5, Role::Write, Keyed, delete_value,
     {1, "key [DEADLINE unix_ms]", "Deletes a key. Returns 1 if it existed, else 0."}},
    {"KV.CAS", 3, 7, Role::Write, Keyed, swap_value,
     {1, "key expected value [DEADLINE unix_ms]",
      "Sets a key if it holds the expected value. Returns 1 if it did, else 0."}},
    {"KV.SCAN", 3, 3, Role::Read, Keyed, scan_values,
     {1, "start end limit", "Returns the keys and values of a range."}},
    {"KV.LOSSES", 1, 1, Role::Read, Keyed, list_key_value_losses,
     {1, "start", "Lists the recoveries and restores of one shard of keys."}},

    {"CHANGES.RETAIN", 1, 3, Role::Admin, Exclusive, set_change_retention,
     {0, "seconds [MAXBYTES n]", "Sets how long the change stream keeps changes; 0 stops it."}},
    {"CHANGES.CURSORS", 1, 4, Role::Read, Exclusive, create_change_cursors,
     {0, "count [FROM OLDEST | FROM NOW | FROM unix_ms] [ALL]",
      "Returns cursors that together cover the changes of all edges."}},
    {"CHANGES.READ", 1, 7, Role::Read, Exclusive, read_changes,
     {0, "cursor [LIMIT n] [BLOCK ms] [TYPE name]",
      "Returns the next cursor, the following changes and the resolved time."}},
    {"CHANGES.INFO", 0, 0, Role::Read, Exclusive, describe_changes,
     {0, "", "Returns the retention, the size and the times of the change stream."}},
    {"CHANGES.MARKPURGE", 2, 2, Role::Write, Exclusive, record_purge,
     {0, "vertex filters", "Records in the change stream that a purge of a vertex begins."}},

    {"HELLO", 0, 6, Role::None, Exclusive, negotiate_protocol,
     {0, "[version] [AUTH user password] [SETNAME name]",
      "Selects RESP 2 or 3, and optionally logs in."}},
    {"AUTH", 1, 2, Role::None, Exclusive, authenticate_session,
     {0, "[user] password", "Logs in."}},
    {"QUIT", 0, 0, Role::None, Local, quit_session,
     {0, "", "Closes the connection after the earlier replies."}},
    {"PING", 0, 1, Role::Read, Local, answer_ping,
     {0, "[message]", "Returns PONG, or the message."}},
    {"ECHO", 1, 1, Role::Read, Local, echo_message,
     {0, "message", "Returns the message."}},
    {"TIME", 0, 0, Role::Read, Local, get_time,
     {0, "", "Returns this node's Unix time as seconds and microseconds."}},
    {"CLUSTER", 1, 2, Role::Read, Local, describe_cluster,
     {0, "SLOTS | SHARDS | NODES | INFO | MYID | KEYSLOT key",
      "Describes the nodes and slots to Redis Cluster clients."}},
    {"INFO", 0, 16, Role::Read, Local, get_info,
     {0, "[section...]", "Returns this node's identity and statistics."}},
    {"COMMAND", 0, 64, Role::Read, Local, describe_commands,
     {0, "[COUNT | INFO [name...] | DOCS [name...]]", "Describes the commands."}},
    {"CLIENT", 1, 16, Role::Read, Local, configure_client,
     {0, "SETNAME name | GETNAME | SETINFO attribute value | ID | CAPA capability..."
      " | LIST [ID id...] | KILL [ID id] [ADDR address] [NAME name] [USER user]",
      "Configures, lists or closes connections."}},
    {"SLOWLOG", 1, 2, Role::Read, Local, manage_slow_log,
     {0, "GET [count] | LEN | RESET", "Lists this node's slow requests, with their stages."}},
    {"SELECT", 1, 1, Role::Read, Local, select_database,
     {0, "index", "Accepts only database 0."}},
    {"CONFIG", 1, 16, Role::Read, Local, get_config,
     {0, "GET parameter...", "Returns no entry, because Redis's parameters do not exist."}},

    {"ADMIN.STATUS", 0, 0, Role::Read, Local, get_cluster_status,
     {0, "", "Returns the state of the cluster as JSON."}},
    {"ADMIN.SHARDS", 0, 0, Role::Read, Local, list_shards,
     {0, "", "Lists the shards as JSON."}},
    {"ADMIN.HOT", 0, 0, Role::Read, Local, list_hot_lists,
     {0, "", "Lists the most requested lists as JSON."}},
    {"ADMIN.TOP", 0, 0, Role::Read, Local, get_top,
     {0, "", "Lists the longest waits and the greatest costs of the cluster as JSON."}},
    {"ADMIN.PROFILE", 0, 0, Role::Read, Local, get_profile,
     {0, "", "Returns the time of this node's requests and reactors as JSON."}},
    {"ADMIN.OKTOSTOP", 1, 2, Role::Read, Exclusive, list_dependent_shards,
     {0, "node | DOMAIN name", "Lists the shards that would lose their majority."}},
    {"ADMIN.CHECKSUM", 0, 1, Role::Read, Local, compare_checksums,
     {0, "[shard]", "Lists the shards whose replicas differ."}},
    {"ADMIN.INIT", 1, 1, Role::Admin, Exclusive, initialize_cluster,
     {0, "replicas", "Creates the cluster."}},
    {"ADMIN.DECOMMISSION", 1, 1, Role::Admin, Exclusive, decommission_node,
     {0, "node", "Moves the replicas off a node. Returns the number left."}},
    {"ADMIN.SPLIT", 1, 2, Role::Admin, Exclusive, split_shard,
     {0, "shard [key]", "Splits a shard."}},
    {"ADMIN.MERGE", 1, 1, Role::Admin, Exclusive, merge_shard,
     {0, "shard", "Merges a shard with the following one."}},
    {"ADMIN.MOVE", 3, 3, Role::Admin, Exclusive, move_replica,
     {0, "shard from to", "Moves a replica to another node."}},
    {"ADMIN.TRANSFER", 2, 2, Role::Admin, Exclusive, transfer_leader,
     {0, "shard to", "Transfers the leadership of a shard."}},
    {"ADMIN.RECOVER", 1, max_argument_count, Role::Admin, Exclusive, recover_shards,
     {0, "DRY-RUN | ACCEPT-DATA-LOSS [lost_node...]",
      "Rebuilds the shards that have lost their majority."}},
};
// clang-format on

}  // namespace

const CommandTable& get_command_table() {
  static const CommandTable table(commands);
  return table;
}

void reject_subcommand(ArgumentReader& arguments) {
  arguments.set_error("unknown subcommand " + quote_argument(arguments.read_string("subcommand")));
}

bool require_cluster(Request& request) {
  if (request.get_services().get_view().cluster_id != 0) return true;
  request.fail(ErrorKind::Unavailable,
               request.get_services().get_administration().describe_missing_cluster());
  return false;
}

}  // namespace hivegraph::server
