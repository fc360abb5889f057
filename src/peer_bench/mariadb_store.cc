#include "peer_bench/mariadb_store.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/bytes.h"
#include "peer_bench/mariadb_connection.h"

namespace hivegraph::bench {
namespace {

constexpr size_t max_reads_per_batch = 4;
constexpr size_t max_writes_per_transaction = 64;

struct Execution {
  Operation* operation;
  std::vector<uint64_t> rows;  // A page's times and neighbors, alternating.
  uint64_t affected_row_count = 0;
  std::string error;
};

// The optimizer would otherwise consider sorting an OUT list that it read from the primary key.
void read_page(MariadbConnection& connection, Execution& execution) {
  const Operation& operation = *execution.operation;
  const uint64_t vertex = operation.list.vertex;
  if (operation.list.direction == Direction::Out) {
    connection.execute_prepared(
        "SELECT time, id2 FROM links FORCE INDEX (out_links) WHERE id1 = ? AND "
        "link_type = 'follow' ORDER BY time DESC, id2 DESC LIMIT ?",
        {vertex, page_limit}, execution.rows);
  } else if (operation.cursor.empty()) {
    connection.execute_prepared(
        "SELECT time, id1 FROM links FORCE INDEX (in_links) WHERE id2 = ? AND "
        "link_type = 'follow' ORDER BY time DESC, id1 DESC LIMIT ?",
        {vertex, page_limit}, execution.rows);
  } else {
    const auto last = load_value<Link>(operation.cursor.data());
    connection.execute_prepared(
        "SELECT time, id1 FROM links FORCE INDEX (in_links) WHERE id2 = ? AND link_type = 'follow' "
        "AND (time < ? OR (time = ? AND id1 < ?)) ORDER BY time DESC, id1 DESC LIMIT ?",
        {vertex, last.time_ms, last.time_ms, last.neighbor, page_limit}, execution.rows);
  }
}

void execute_operation(MariadbConnection& connection, Execution& execution) {
  const Edge& edge = execution.operation->edge;
  if (execution.operation->kind == OperationKind::Page) return read_page(connection, execution);
  execution.affected_row_count =
      execution.operation->kind == OperationKind::Add
          ? connection.execute_prepared("INSERT IGNORE INTO links VALUES (?, 'follow', ?, ?)",
                                        {edge.source, edge.target, edge.time_ms}, execution.rows)
          : connection.execute_prepared(
                "DELETE FROM links WHERE id1 = ? AND link_type = 'follow' AND id2 = ?",
                {edge.source, edge.target}, execution.rows);
}

void execute_batch(MariadbConnection& connection, std::vector<Execution>& batch) {
  const bool is_transaction = batch.size() > 1 && batch[0].operation->kind != OperationKind::Page;
  try {
    if (is_transaction) connection.execute_text("BEGIN");
    try {
      for (Execution& execution : batch) execute_operation(connection, execution);
    } catch (const std::runtime_error&) {
      connection.execute_text("ROLLBACK");
      throw;
    }
    if (is_transaction) connection.execute_text("COMMIT");
  } catch (const std::runtime_error& error) {
    for (Execution& execution : batch) execution.error = error.what();
  }
}

// Blocking connections on threads of their own, each of which takes whatever is queued.
class ConnectionPool {
 public:
  ConnectionPool(const SessionContext& context, const client::ClientOptions& options,
                 size_t connection_count, size_t max_batch_size)
      : context_(context), max_batch_size_(max_batch_size) {
    while (threads_.size() < connection_count) {
      threads_.emplace_back(std::bind_front(&ConnectionPool::run_connection, this),
                            MariadbConnection(options));
    }
  }

  void submit_operation(Operation& operation) {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(&operation);
    has_work_.notify_one();
  }

 private:
  void run_connection(const std::stop_token& stop_token, MariadbConnection connection) {
    for (std::unique_lock lock(mutex_);
         has_work_.wait(lock, stop_token, [&] { return !queue_.empty(); }); lock.lock()) {
      std::vector<Execution> batch;
      for (; !queue_.empty() && batch.size() < max_batch_size_; queue_.pop_front()) {
        batch.push_back({queue_.front()});
      }
      lock.unlock();
      execute_batch(connection, batch);
      context_.reactor.post([this, batch = std::move(batch)] {
        for (const Execution& execution : batch) complete_execution(execution);
      });
    }
  }

  void complete_execution(const Execution& execution) const {
    const std::vector<uint64_t>& rows = execution.rows;
    std::vector<uint64_t> neighbors(rows.size() / 2);
    Link last;
    for (size_t index = 0; index < neighbors.size(); ++index) {
      last = {.time_ms = rows[2 * index], .neighbor = rows[2 * index + 1]};
      neighbors[index] = last.neighbor;
    }
    const bool is_page = execution.operation->kind == OperationKind::Page;
    context_.on_completed(
        *execution.operation,
        {.error = execution.error,
         .integer = static_cast<int64_t>(is_page ? neighbors.size() : execution.affected_row_count),
         .is_last_page = neighbors.size() < page_limit,
         .cursor = view_bytes(last),
         .neighbors = neighbors});
  }

  SessionContext context_;
  size_t max_batch_size_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<Operation*> queue_;
  std::vector<std::jthread> threads_;
};

// The protocol has no pipelining, so writes get connections in addition to those for reads.
class MariadbSession final : public StoreSession {
 public:
  MariadbSession(const SessionContext& context, const client::ClientOptions& options)
      : readers_(context, options, context.connection_count, max_reads_per_batch),
        writers_(context, options, (context.connection_count + 3) / 4, max_writes_per_transaction) {
  }

  bool is_ready() const override { return true; }
  void flush_operations() override {}

  void submit_operation(Operation& operation) override {
    HIVEGRAPH_CHECK(operation.kind != OperationKind::Raw, "only Hivegraph executes raw commands");
    (operation.kind == OperationKind::Page ? readers_ : writers_).submit_operation(operation);
  }

 private:
  ConnectionPool readers_;
  ConnectionPool writers_;
};

class MariadbSink final : public EdgeSink {
 public:
  explicit MariadbSink(const client::ClientOptions& options) : connection_(options) {}

  void write_edges(std::string_view type, std::span<const Edge> edges) override {
    std::string sql = "INSERT IGNORE INTO links VALUES ";
    for (const Edge& edge : edges) {
      sql += fmt::format("({},'{}',{},{}),", edge.source, type, edge.target, edge.time_ms);
    }
    sql.pop_back();
    connection_.execute_text(sql);
  }

 private:
  MariadbConnection connection_;
};

class MariadbStore final : public Store {
 public:
  explicit MariadbStore(const client::ClientOptions& options)
      : options_(options), connection_(options) {}

  std::unique_ptr<StoreSession> open_session(SessionContext context) override {
    return std::make_unique<MariadbSession>(context, options_);
  }

  std::unique_ptr<EdgeSink> open_sink() override { return std::make_unique<MariadbSink>(options_); }

  std::optional<std::string> read_value(const std::string& key) override {
    return connection_.execute_text(fmt::format("SELECT value FROM driver_state WHERE name = X'{}'",
                                                absl::BytesToHexString(key)));
  }

  void write_value(const std::string& key, const std::string& value) override {
    connection_.execute_text(fmt::format("REPLACE INTO driver_state VALUES (X'{}', X'{}')",
                                         absl::BytesToHexString(key),
                                         absl::BytesToHexString(value)));
  }

 private:
  client::ClientOptions options_;
  MariadbConnection connection_;
};

}  // namespace

std::unique_ptr<Store> open_mariadb_store(const client::ClientOptions& options) {
  return std::make_unique<MariadbStore>(options);
}

}  // namespace hivegraph::bench
