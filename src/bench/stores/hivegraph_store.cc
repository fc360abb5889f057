#include "bench/stores/hivegraph_store.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdlib>
#include <future>
#include <map>
#include <utility>

#include "bench/model/edge_properties.h"
#include "bench/stores/decimal.h"
#include "bench/stores/resp_connection.h"
#include "bulk/edge_loader.h"
#include "hivegraph/bulk_writer.h"
#include "hivegraph/routing.h"

namespace hivegraph::bench {
namespace {

using client::ReplyType;
using client::RespReader;
using client::RespToken;

class HivegraphSession final : public StoreSession {
 public:
  HivegraphSession(SessionContext context, const client::ClientOptions& options, bool is_packed,
                   std::optional<client::RouteMap> routes)
      : context_(std::move(context)), is_packed_(is_packed), routes_(std::move(routes)) {
    const auto add_connection = [&](const std::string& address) {
      connections_.push_back(
          std::make_unique<RespConnection>(context_.reactor, address, options,
                                           std::bind_front(&HivegraphSession::handle_reply, this)));
    };
    if (routes_) {
      std::ranges::for_each(routes_->get_addresses(), add_connection);
      return;
    }
    for (size_t offset = 0; offset < context_.connection_count; ++offset) {
      const size_t index = (context_.first_connection_index + offset) % options.addresses.size();
      add_connection(options.addresses[index]);
    }
    if (context_.separates_writes && connections_.size() > 1)
      write_connection_ = connections_.front().get();
  }

  bool is_ready() const override {
    return std::ranges::all_of(connections_, &RespConnection::has_finished_first_attempt);
  }

  void submit_operation(Operation& operation) override {
    RespConnection* const connection = select_connection(operation);
    if (connection == nullptr) {
      return context_.on_completed(operation, {.error = "DISCONNECTED no connection is open"});
    }
    const Edge& edge = operation.edge;
    switch (operation.kind) {
      case OperationKind::Page:
        return queue_page(operation, *connection);
      case OperationKind::Add:
        return queue_add(operation, *connection);
      case OperationKind::Remove:
        return connection->queue_command(
            &operation, {"EDGE.REMOVE", get_type_name(edge.type), DecimalText(edge.source),
                         DecimalText(edge.target)});
      case OperationKind::Raw:
        return connection->queue_command(
            &operation, Arguments(operation.raw_command.begin(), operation.raw_command.end()));
    }
  }

  void flush_operations() override {
    if (write_connection_ != nullptr) write_connection_->flush_commands();
    const size_t size = connections_.size();
    for (size_t age = std::min(std::exchange(unflushed_count_, 0), size); age > 0; --age) {
      connections_[(next_index_ + size - age) % size]->flush_commands();
    }
  }

 private:
  using Arguments = absl::InlinedVector<std::string_view, 10>;

  // Avoids the connections to a paused node while others answer, as a load balancer does.
  RespConnection* select_connection(const Operation& operation) {
    if (routes_ && operation.kind != OperationKind::Raw) {
      const bool is_page = operation.kind == OperationKind::Page;
      RespConnection& connection = *connections_[routes_->find_address_index(
          is_page ? operation.list.vertex : operation.edge.source)];
      unflushed_count_ = connections_.size();
      if (connection.is_open() && !connection.is_silent()) return &connection;
    }
    const bool is_write =
        operation.kind == OperationKind::Add || operation.kind == OperationKind::Remove;
    if (is_write && write_connection_ != nullptr && write_connection_->is_open())
      return write_connection_;
    RespConnection* const connection = select_next_connection(/*accepts_silent=*/false);
    return connection != nullptr ? connection : select_next_connection(/*accepts_silent=*/true);
  }

  RespConnection* select_next_connection(bool accepts_silent) {
    for (size_t attempt = 0; attempt < connections_.size(); ++attempt) {
      RespConnection& connection = *connections_[next_index_];
      if (++next_index_ == connections_.size()) next_index_ = 0;
      ++unflushed_count_;
      if (&connection != write_connection_ && connection.is_open() &&
          (accepts_silent || !connection.is_silent()) &&
          connection.get_pending_count() < context_.max_pipeline_depth) {
        return &connection;
      }
    }
    return nullptr;
  }

  static void queue_add(Operation& operation, RespConnection& connection) {
    const Edge& edge = operation.edge;
    const DecimalText source(edge.source);
    const DecimalText target(edge.target);
    const DecimalText time_ms(edge.time_ms);
    const std::string properties = operation.has_properties ? create_properties(edge) : "";
    Arguments arguments = {"EDGE.ADD", get_type_name(edge.type), source, target, "TIME", time_ms};
    if (!properties.empty()) arguments.insert(arguments.end(), {"PROPS", properties});
    connection.queue_command(&operation, arguments);
  }

  void queue_page(Operation& operation, RespConnection& connection) const {
    const DecimalText vertex(operation.list.vertex);
    const std::string_view direction = operation.list.direction == Direction::Out ? "OUT" : "IN";
    Arguments arguments = {
        "EDGE.PAGE", get_type_name(operation.list.type), direction, vertex, "LIMIT", limit_};
    if (!operation.cursor.empty()) arguments.insert(arguments.end(), {"CURSOR", operation.cursor});
    if (operation.needs_times) arguments.emplace_back("WITHTIMES");
    if (operation.has_properties) arguments.emplace_back("WITHPROPS");
    if (is_packed_) arguments.emplace_back("PACKED");
    connection.queue_command(&operation, arguments);
  }

  void handle_reply(Operation* operation, std::string_view reply) {
    RespReader reader(reply);
    RespToken token;
    reader.read_token(token);
    Outcome outcome{.integer = token.integer, .raw_reply = reply};
    if (token.type == ReplyType::Error) {
      outcome.error = token.text;
    } else if (operation->kind == OperationKind::Page) {
      outcome.is_malformed = token.type != ReplyType::Array || token.integer != 2 ||
                             !decode_page(reader, *operation, outcome);
    } else if (operation->kind != OperationKind::Raw) {
      outcome.is_malformed = token.type != ReplyType::Integer;
    }
    context_.on_completed(*operation, outcome);
  }

  bool decode_page(RespReader& reader, const Operation& operation, Outcome& outcome) {
    const size_t packed_size_bytes = (operation.needs_times ? 2 : 1) * sizeof(uint64_t);
    RespToken cursor;
    RespToken links;
    reader.read_token(cursor);
    reader.read_token(links);
    if (cursor.type != ReplyType::String || links.text.size() % packed_size_bytes != 0 ||
        links.type != (is_packed_ ? ReplyType::String : ReplyType::Array)) {
      return false;
    }
    outcome.cursor = cursor.text;
    outcome.is_last_page = cursor.text == client::initial_cursor;
    outcome.integer = is_packed_ ? links.text.size() / packed_size_bytes : links.integer;
    if (!operation.needs_neighbors) return true;
    neighbors_.resize(outcome.integer);
    times_ms_.resize(operation.needs_times ? outcome.integer : 0);
    properties_.resize(operation.has_properties ? outcome.integer : 0);
    outcome.neighbors = neighbors_;
    outcome.properties = properties_;
    outcome.times_ms = times_ms_;
    if (!is_packed_) return decode_links(reader);
    ByteReader packed(links.text);
    for (size_t index = 0; index < neighbors_.size(); ++index) {
      neighbors_[index] = packed.read_value<uint64_t>();
      if (operation.needs_times) times_ms_[index] = packed.read_value<uint64_t>();
    }
    return true;
  }

  // Fills `neighbors_`, `times_ms_` and `properties_`, which have their final sizes.
  bool decode_links(RespReader& reader) {
    RespToken token;
    const auto read_number = [&](uint64_t& number) {
      reader.read_token(token);
      const std::optional<uint64_t> parsed =
          token.type == ReplyType::Integer ? token.integer : parse_decimal(token.text);
      number = parsed.value_or(0);
      return parsed.has_value();
    };
    if (times_ms_.empty()) return std::ranges::all_of(neighbors_, read_number);
    for (size_t index = 0; index < neighbors_.size(); ++index) {
      reader.read_token(token);
      if (token.type != ReplyType::Array || token.integer != (properties_.empty() ? 2 : 3) ||
          !read_number(neighbors_[index]) || !read_number(times_ms_[index])) {
        return false;
      }
      if (properties_.empty()) continue;
      reader.read_token(token);
      properties_[index] = token.text;
    }
    return true;
  }

  SessionContext context_;
  bool is_packed_;
  std::optional<client::RouteMap> routes_;
  DecimalText limit_{page_limit};
  std::vector<std::unique_ptr<RespConnection>> connections_;
  RespConnection* write_connection_ = nullptr;
  size_t next_index_ = 0;
  size_t unflushed_count_ = 0;  // Of the connections that precede next_index_.
  std::vector<uint64_t> neighbors_;
  std::vector<uint64_t> times_ms_;
  std::vector<std::string_view> properties_;
};

class HivegraphSink final : public EdgeSink {
 public:
  explicit HivegraphSink(client::ClientOptions options)
      : client_(bulk::extend_retry_timeout(std::move(options))) {}

  void write_edges(std::span<const Edge> edges) override {
    const EdgeType type = edges.front().type;
    client::BulkWriter& writer =
        writers_.try_emplace(type, client_, std::string(get_type_name(type))).first->second;
    for (const Edge& edge : edges) writer.add_edge(edge.source, edge.target, edge.time_ms);
    writer.flush();
  }

 private:
  client::Client client_;
  std::map<EdgeType, client::BulkWriter> writers_;
};

class SortingSink final : public EdgeSink {
 public:
  SortingSink(client::ClientOptions options, size_t connection_count, size_t loader_count,
              ProgressReporter& progress)
      : pool_(std::move(options), connection_count),
        loader_count_(loader_count),
        progress_(progress) {}

  void write_edges(std::span<const Edge> edges) override {
    if (type_ != edges.front().type) {
      finish();
      type_ = edges.front().type;
      loader_.emplace(pool_, std::string(get_type_name(*type_)), progress_,
                      bulk::LoadOptions{.loader_count = loader_count_});
    }
    for (const Edge& edge : edges) {
      throw_if_error(loader_->add_edge({{edge.source, edge.target, edge.time_ms}}));
    }
  }

  void finish() override {
    if (loader_) throw_if_error(loader_->finish().status());
    loader_.reset();
  }

 private:
  static void throw_if_error(const absl::Status& status) {
    if (!status.ok()) throw std::runtime_error(std::string(status.message()));
  }

  bulk::ClientPool pool_;
  size_t loader_count_;
  ProgressReporter& progress_;
  std::optional<EdgeType> type_;
  std::optional<bulk::EdgeLoader> loader_;
};

// Returns the reply of each address to INFO.
std::vector<std::string> read_all_info(const client::ClientOptions& options) {
  const auto read_info = [&](const std::string& address) {
    client::ClientOptions node_options = options;
    node_options.addresses = {address};
    return client::Client(node_options).execute({"INFO"}, client::Retry::Never).get_string();
  };
  std::vector<std::future<std::string>> futures;
  futures.reserve(options.addresses.size());
  for (const std::string& address : options.addresses) {
    futures.push_back(std::async(std::launch::async, read_info, address));
  }
  std::vector<std::string> replies(futures.size());
  std::ranges::transform(futures, replies.begin(), [](auto& future) { return future.get(); });
  return replies;
}

std::string get_info_field(const std::string& info, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:", name);
  const size_t index = info.find(prefix);
  if (index == std::string::npos)
    throw std::runtime_error(fmt::format("INFO has no field {}", name));
  const size_t start = index + prefix.size();
  return info.substr(start, info.find('\r', start) - start);
}

class HivegraphStore final : public Store {
 public:
  HivegraphStore(client::ClientOptions options, AccessOptions access)
      : options_(std::move(options)), access_(access), client_([this] {
          // The driver also measures earlier releases.
          client::ClientOptions state_options = options_;
          state_options.sends_deadlines = false;
          return state_options;
        }()) {}

  std::unique_ptr<StoreSession> open_session(SessionContext context) override {
    std::optional<client::RouteMap> routes;
    if (access_.is_routed) routes.emplace(client_.execute({"EDGE.ROUTES"}, client::Retry::Always));
    return std::make_unique<HivegraphSession>(std::move(context), options_, access_.is_packed,
                                              std::move(routes));
  }

  std::unique_ptr<EdgeSink> open_sink() override {
    return std::make_unique<HivegraphSink>(rotate_addresses(options_, sink_count_++));
  }

  std::unique_ptr<EdgeSink> open_sorting_sink(size_t connection_count, size_t loader_count,
                                              ProgressReporter& progress) override {
    return std::make_unique<SortingSink>(options_, connection_count, loader_count, progress);
  }

  std::optional<std::string> read_value(const std::string& key) override {
    const client::Reply reply = client_.execute({"KV.GET", key}, client::Retry::Always);
    if (reply.type == ReplyType::Null) return std::nullopt;
    return reply.get_string();
  }

  void write_value(const std::string& key, const std::string& value) override {
    client_.execute({"KV.PUT", key, value}, client::Retry::Always);
  }

  std::optional<CpuSecondsByServer> read_cpu_seconds() override {
    CpuSecondsByServer seconds;
    try {
      for (const std::string& info : read_all_info(options_)) {
        seconds[get_info_field(info, "node_id") + '/' + get_info_field(info, "process_id")] =
            std::stod(get_info_field(info, "used_cpu_user")) +
            std::stod(get_info_field(info, "used_cpu_sys"));
      }
    } catch (const client::Error&) {
      return std::nullopt;
    }
    return seconds;
  }

  bool supports_raw_commands() const override { return true; }

  std::optional<TlsOptions> get_tls_options() const override {
    const client::TlsOptions& tls = options_.tls;
    if (!tls.enabled && tls.ca_file.empty() && tls.certificate_file.empty()) return std::nullopt;
    return TlsOptions{tls.certificate_file, tls.key_file, tls.ca_file};
  }

 private:
  client::ClientOptions options_;
  AccessOptions access_;
  client::Client client_;
  size_t sink_count_ = 0;
};

}  // namespace

std::unique_ptr<Store> open_hivegraph_store(client::ClientOptions options, AccessOptions access) {
  return std::make_unique<HivegraphStore>(std::move(options), access);
}

client::ClientOptions rotate_addresses(client::ClientOptions options, size_t index) {
  std::vector<std::string>& addresses = options.addresses;
  std::ranges::rotate(addresses, addresses.begin() + index % addresses.size());
  return options;
}

}  // namespace hivegraph::bench
