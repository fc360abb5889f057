// The peer messages of this layer. All are exchanged between the first reactors of two nodes.
#pragma once

#include "rpc/message_type.h"

namespace hivegraph::cluster::message_types {

inline constexpr rpc::MessageType discover{48};
inline constexpr rpc::MessageType propose_cluster{49};
inline constexpr rpc::MessageType pull_changes{50};
inline constexpr rpc::MessageType announce_version{51};
inline constexpr rpc::MessageType report_replicas{52};
inline constexpr rpc::MessageType recover_replicas{53};
inline constexpr rpc::MessageType report_load{54};
inline constexpr rpc::MessageType reserve_capacity{55};
inline constexpr rpc::MessageType release_capacity{56};
inline constexpr rpc::MessageType collect_reports{57};
inline constexpr rpc::MessageType check_replacement{58};
inline constexpr rpc::MessageType ping{59};
inline constexpr rpc::MessageType report_delays{60};
inline constexpr rpc::MessageType survey_replicas{61};
inline constexpr rpc::MessageType exchange_recovered_routes{63};
inline constexpr rpc::MessageType survey_survivors{68};
inline constexpr rpc::MessageType supply_damaged_rows{69};
inline constexpr rpc::MessageType read_detached_entries{70};
inline constexpr rpc::MessageType query_redundancy{80};
inline constexpr rpc::MessageType confirm_cluster_time{90};

}  // namespace hivegraph::cluster::message_types
