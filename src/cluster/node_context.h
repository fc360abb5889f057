#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "base/codec.h"
#include "cluster/coroutines.h"
#include "cluster/data_directory.h"
#include "cluster/disk_headroom.h"
#include "cluster/node_options.h"
#include "cluster/node_record.h"
#include "cluster/record_file.h"
#include "kv/node_store.h"
#include "rpc/transport.h"

namespace hivegraph::cluster {

template <typename Request, typename Response>
struct PeerMethod {
  rpc::MessageType type;
  Duration timeout;
};

enum class NodePhase : uint8_t { Starting, Running, Draining };

// The lower layers of a node, as the components of this layer use them. Those components and the
// member functions run on `reactor`, the node's first.
struct NodeContext {
  const NodeOptions& options;
  Runtime& runtime;
  Reactor& reactor;
  Executor& file_executor;
  const DataDirectory& directory;
  rpc::Transport& transport;
  rpc::Endpoint& endpoint;
  kv::NodeStore& stores;
  NodeRecord self;  // As configured; the state is always Active.
  NodePhase phase = NodePhase::Starting;
  std::atomic<bool> is_serving = false;
  DiskHeadroom disk_headroom;

  kv::Router& get_router() { return stores.get_store(0).get_router(); }
  // Runs `visit` on each reactor in turn.
  Task<> visit_stores(std::function<void(kv::Store&)> visit);
  Task<std::vector<kv::ShardStatus>> list_local_replicas();
  ResultTask<rpc::PeerIdentity> identify_peer(std::string address);

  template <typename Request, typename Response>
  ResultTask<Response> call_peer(NodeId node, PeerMethod<Request, Response> method,
                                 const std::type_identity_t<Request>& request) {
    return decode_response<Response>(send_call(node, method.type, encode(request), method.timeout));
  }

  // `handler` takes the caller's NodeId and a Request, and returns a ResultTask<Response>.
  template <typename Request, typename Response, typename Handler>
  void set_handler(PeerMethod<Request, Response> method, Handler handler) {
    endpoint.set_call_handler(method.type, [handler](rpc::Address source, std::string_view bytes,
                                                     rpc::CallResponder respond) {
      absl::StatusOr<Request> request = decode<Request>(bytes);
      if (!request.ok()) return respond(request.status());
      spawn_task(handler(source.node, *std::move(request)),
                 [respond = std::move(respond)](const absl::StatusOr<Response>& response) mutable {
                   if (!response.ok()) return respond(response.status());
                   respond(encode(*response));
                 });
    });
  }

  // Blocks, so it is for start-up only.
  template <typename Record>
  absl::StatusOr<Record> load_record(std::string_view file_name) {
    return read_record_file<Record>(runtime.get_file_system(), directory.get_path(file_name));
  }

  // Encodes and writes `record` off the reactor. Writes complete in the order of the calls.
  template <typename Record>
  StatusTask save_record(std::string_view file_name, Record record) {
    return run_job(file_executor, reactor,
                   [this, path = directory.get_path(file_name), record = std::move(record)] {
                     return write_record_file(runtime.get_file_system(), path, encode(record));
                   });
  }

 private:
  template <typename Response>
  static ResultTask<Response> decode_response(ResultTask<std::string> call) {
    CO_ASSIGN_OR_RETURN(const std::string response, co_await call);
    co_return decode<Response>(response);
  }

  ResultTask<std::string> send_call(NodeId node, rpc::MessageType type, std::string request,
                                    Duration timeout);
};

}  // namespace hivegraph::cluster
