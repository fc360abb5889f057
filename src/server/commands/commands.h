// The commands of the client protocol. See docs/commands.md.
#pragma once

#include "server/frontend/request.h"

namespace hivegraph::server {

const CommandTable& get_command_table();

// Fails `request` and returns false if the node is not yet a member of a cluster.
bool require_cluster(Request& request);

// Fails because the next argument is not a subcommand of the command.
void reject_subcommand(ArgumentReader& arguments);

using HandlerFunction = std::remove_pointer_t<CommandHandler>;

// edge_write_commands.cc
HandlerFunction add_edge, add_many_edges, remove_edge, repair_edge;
// bulk_commands.cc
HandlerFunction begin_bulk_run, describe_bulk_run, plan_bulk_run, load_bulk_rows,
    finish_bulk_partition, abort_bulk_run;
// edge_type_commands.cc
HandlerFunction create_type;
// edge_read_commands.cc
HandlerFunction get_edge, check_edges, check_link, read_page, get_degree, get_cursors, locate_list,
    list_vertices, enumerate_lists, read_index, list_types, list_routes;
// digest_command.cc
HandlerFunction read_digest;
// loss_commands.cc
HandlerFunction list_losses, list_key_value_losses, get_integrity, end_repair;
// multi_list_commands.cc
HandlerFunction merge_lists, intersect_lists;
// key_value_commands.cc
HandlerFunction get_value, put_value, delete_value, swap_value, scan_values;
// change_commands.cc
HandlerFunction set_change_retention, describe_changes, create_change_cursors, read_changes,
    record_purge;
// session_commands.cc
HandlerFunction negotiate_protocol, authenticate_session, answer_ping, echo_message, quit_session,
    get_time, get_info, configure_client, select_database, get_config;
// command_descriptions.cc
HandlerFunction describe_commands;
// cluster_commands.cc
HandlerFunction describe_cluster;
// diagnostic_commands.cc
HandlerFunction manage_slow_log, list_clients, kill_clients, get_top, get_profile;
// admin_commands.cc
HandlerFunction initialize_cluster, get_cluster_status, list_shards, list_hot_lists,
    compare_checksums, decommission_node, list_dependent_shards, split_shard, merge_shard,
    move_replica, transfer_leader, recover_shards;

}  // namespace hivegraph::server
