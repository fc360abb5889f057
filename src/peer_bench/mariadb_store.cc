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
// A replica syncs its relay log after every binary log event. All driver threads therefore share a
// few connections, whose transactions have one multi-row statement for each kind of write.
constexpr size_t write_connection_count = 2;
constexpr size_t max_writes_per_transaction = 1000;

struct Execution {
  Operation* operation;
  std::shared_ptr<const SessionContext> context;
  std::vector<uint64_t> rows;  // A page's times and neighbors, alternating.
  bool is_applied = false;
  std::string error;
};

// The optimizer would otherwise consider sorting an OUT list that it read from the primary key.
void read_page(MariadbConnection& connection, Execution& execution) {
  const Operation& operation = *execution.operation;
  const uint64_t vertex = operation.list.vertex;
  // The schema's ENUM has the order of EdgeType, and numbers its values from 1.
  const uint64_t type = static_cast<uint64_t>(operation.list.type) + 1;
  if (operation.list.direction == Direction::Out) {
    connection.execute_prepared(
        "SELECT time, id2 FROM links FORCE INDEX (out_links) WHERE id1 = ? AND "
        "link_type = ? ORDER BY time DESC, id2 DESC LIMIT ?",
        {vertex, type, page_limit}, execution.rows);
  } else if (operation.cursor.empty()) {
    connection.execute_prepared(
        "SELECT time, id1 FROM links FORCE INDEX (in_links) WHERE id2 = ? AND "
        "link_type = ? ORDER BY time DESC, id1 DESC LIMIT ?",
        {vertex, type, page_limit}, execution.rows);
  } else {
    const auto last = load_value<Link>(operation.cursor.data());
    connection.execute_prepared(
        "SELECT time, id1 FROM links FORCE INDEX (in_links) WHERE id2 = ? AND link_type = ? "
        "AND (time < ? OR (time = ? AND id1 < ?)) ORDER BY time DESC, id1 DESC LIMIT ?",
        {vertex, type, last.time_ms, last.time_ms, last.neighbor, page_limit}, execution.rows);
  }
}

std::string format_insert(std::span<const Edge> edges) {
  std::string sql = "INSERT IGNORE INTO links VALUES ";
  for (const Edge& edge : edges) {
    sql += fmt::format("({},'{}',{},{}),", edge.source, get_type_name(edge.type), edge.target,
                       edge.time_ms);
  }
  sql.pop_back();
  return sql;
}

// Workloads send only writes that change a row, so any other row count makes them all wrong.
void commit_writes(MariadbConnection& connection, std::vector<Execution>& batch) {
  std::vector<Edge> adds;
  std::string delete_sql;
  for (const Execution& execution : batch) {
    const Edge& edge = execution.operation->edge;
    if (execution.operation->kind == OperationKind::Add) {
      adds.push_back(edge);
      continue;
    }
    delete_sql += fmt::format("{} (id1 = {} AND link_type = '{}' AND id2 = {})",
                              delete_sql.empty() ? "DELETE FROM links WHERE" : " OR", edge.source,
                              get_type_name(edge.type), edge.target);
  }
  uint64_t row_count = 0;
  connection.execute_text("BEGIN");
  try {
    if (!adds.empty()) row_count += connection.execute_update(format_insert(adds));
    if (!delete_sql.empty()) row_count += connection.execute_update(delete_sql);
  } catch (const std::runtime_error&) {
    connection.execute_text("ROLLBACK");
    throw;
  }
  connection.execute_text("COMMIT");
  for (Execution& execution : batch) execution.is_applied = row_count == batch.size();
}

void execute_batch(MariadbConnection& connection, std::vector<Execution>& batch) {
  try {
    if (batch[0].operation->kind != OperationKind::Page) return commit_writes(connection, batch);
    for (Execution& execution : batch) read_page(connection, execution);
  } catch (const std::runtime_error& error) {
    for (Execution& execution : batch) execution.error = error.what();
  }
}

void complete_execution(const Execution& execution) {
  const std::vector<uint64_t>& rows = execution.rows;
  std::vector<uint64_t> neighbors(rows.size() / 2);
  Link last;
  for (size_t index = 0; index < neighbors.size(); ++index) {
    last = {.time_ms = rows[2 * index], .neighbor = rows[2 * index + 1]};
    neighbors[index] = last.neighbor;
  }
  const bool is_page = execution.operation->kind == OperationKind::Page;
  execution.context->on_completed(
      *execution.operation, {.error = execution.error,
                             .integer = is_page ? std::ssize(neighbors) : execution.is_applied,
                             .is_last_page = neighbors.size() < page_limit,
                             .cursor = view_bytes(last),
                             .neighbors = neighbors});
}

// Blocking connections on threads of their own, each of which takes whatever is queued.
class ConnectionPool {
 public:
  ConnectionPool(const client::ClientOptions& options, size_t connection_count,
                 size_t max_batch_size)
      : max_batch_size_(max_batch_size) {
    while (threads_.size() < connection_count) {
      threads_.emplace_back(std::bind_front(&ConnectionPool::run_connection, this),
                            MariadbConnection(options));
    }
  }

  void submit_execution(Execution execution) {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(std::move(execution));
    has_work_.notify_one();
  }

 private:
  void run_connection(const std::stop_token& stop_token, MariadbConnection connection) {
    for (std::unique_lock lock(mutex_);
         has_work_.wait(lock, stop_token, [&] { return !queue_.empty(); }); lock.lock()) {
      std::vector<Execution> batch;
      for (; !queue_.empty() && batch.size() < max_batch_size_; queue_.pop_front()) {
        batch.push_back(std::move(queue_.front()));
      }
      lock.unlock();
      execute_batch(connection, batch);
      for (Execution& execution : batch) {
        Reactor& reactor = execution.context->reactor;
        reactor.post(std::bind_front(complete_execution, std::move(execution)));
      }
    }
  }

  size_t max_batch_size_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<Execution> queue_;
  std::vector<std::jthread> threads_;
};

class MariadbSession final : public StoreSession {
 public:
  MariadbSession(const SessionContext& context, const client::ClientOptions& options,
                 std::shared_ptr<ConnectionPool> writers)
      : context_(std::make_shared<SessionContext>(context)),
        readers_(options, context.connection_count, max_reads_per_batch),
        writers_(std::move(writers)) {}

  bool is_ready() const override { return true; }
  void flush_operations() override {}

  void submit_operation(Operation& operation) override {
    HIVEGRAPH_CHECK(operation.kind != OperationKind::Raw, "only Hivegraph executes raw commands");
    ConnectionPool& pool = operation.kind == OperationKind::Page ? readers_ : *writers_;
    pool.submit_execution({&operation, context_});
  }

 private:
  std::shared_ptr<const SessionContext> context_;
  ConnectionPool readers_;
  std::shared_ptr<ConnectionPool> writers_;
};

class MariadbSink final : public EdgeSink {
 public:
  explicit MariadbSink(const client::ClientOptions& options) : connection_(options) {}

  void write_edges(std::span<const Edge> edges) override {
    connection_.execute_text(format_insert(edges));
  }

 private:
  MariadbConnection connection_;
};

class MariadbStore final : public Store {
 public:
  explicit MariadbStore(const client::ClientOptions& options)
      : options_(options), connection_(options) {}

  std::unique_ptr<StoreSession> open_session(SessionContext context) override {
    std::shared_ptr<ConnectionPool> writers = writers_.lock();
    if (!writers) {
      writers_ = writers = std::make_shared<ConnectionPool>(options_, write_connection_count,
                                                            max_writes_per_transaction);
    }
    return std::make_unique<MariadbSession>(context, options_, std::move(writers));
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
  std::weak_ptr<ConnectionPool> writers_;  // Ends with the run, before its reactors.
  MariadbConnection connection_;
};

}  // namespace

std::unique_ptr<Store> open_mariadb_store(const client::ClientOptions& options) {
  return std::make_unique<MariadbStore>(options);
}

}  // namespace hivegraph::bench
