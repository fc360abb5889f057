// What has recently cost the most, and what requests have waited for. A unit of cost is that of
// admission control.
#pragma once

#include <string>
#include <vector>

#include "graph/types.h"
#include "trace/trace.h"

namespace hivegraph::server {

struct ClientIdentity {
  uint64_t id = 0;
  std::string address;
  std::string name;
  std::string user;

  std::string_view get_host() const {
    return std::string_view(address).substr(0, address.rfind(':'));
  }
  // The connections of a pool share it, and are reported as one client.
  auto get_group() const {
    return std::tuple(get_host(), std::string_view(name), std::string_view(user));
  }
};

// A report has an element for each source that measured it. merge_top_reports() adds them up.
struct TopReport {
  struct Client {
    ClientIdentity connection;  // One of the client's connections, to `node`.
    NodeId node{};
    std::string command;  // The one with most of the cost, if there is one.
    double cost_per_second = 0;
  };
  struct Command {
    std::string name;
    double cost_per_second = 0;
    double requests_per_second = 0;
  };
  struct List {
    graph::ListId list;
    double cost_per_second = 0;
  };
  // The requests of one command and client whose longest wait had the same cause.
  struct Wait {
    NodeId node{};
    trace::Stage stage{};
    std::string command;
    ClientIdentity client;
    double seconds_per_second = 0;  // Of those longest waits.
    uint64_t slow_request_count = 0;
  };

  std::vector<Client> clients;
  std::vector<Command> commands;
  std::vector<List> lists;
  std::vector<Wait> waits;
};

}  // namespace hivegraph::server
