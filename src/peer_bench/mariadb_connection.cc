#include "peer_bench/mariadb_connection.h"

#include <stdexcept>

namespace hivegraph::bench {
namespace {

std::vector<MYSQL_BIND> bind_values(std::vector<uint64_t>& values) {
  std::vector<MYSQL_BIND> bindings(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    bindings[index].buffer = &values[index];
    bindings[index].buffer_type = MYSQL_TYPE_LONGLONG;
    bindings[index].is_unsigned = 1;
  }
  return bindings;
}

}  // namespace

MariadbConnection::MariadbConnection(const client::ClientOptions& options)
    : handle_(mysql_init(nullptr), mysql_close) {
  const std::string& address = options.addresses.front();
  const size_t colon_index = address.rfind(':');
  const unsigned protocol = MYSQL_PROTOCOL_TCP;
  mysql_options(handle_.get(), MYSQL_OPT_PROTOCOL, &protocol);
  if (!mysql_real_connect(handle_.get(), address.substr(0, colon_index).c_str(),
                          options.user.empty() ? "bench" : options.user.c_str(),
                          options.password.c_str(), "graph",
                          std::stoi(address.substr(colon_index + 1)), nullptr, 0)) {
    throw std::runtime_error(address + ": " + mysql_error(handle_.get()));
  }
}

std::optional<std::string> MariadbConnection::execute_text(const std::string& sql) {
  if (mysql_real_query(handle_.get(), sql.data(), sql.size()) != 0) {
    throw std::runtime_error(mysql_error(handle_.get()));
  }
  const std::unique_ptr<MYSQL_RES, decltype(&mysql_free_result)> result(
      mysql_store_result(handle_.get()), mysql_free_result);
  char* const* const row = result ? mysql_fetch_row(result.get()) : nullptr;
  if (row == nullptr) return std::nullopt;
  return std::string(row[0], mysql_fetch_lengths(result.get())[0]);
}

uint64_t MariadbConnection::execute_update(const std::string& sql) {
  execute_text(sql);
  return mysql_affected_rows(handle_.get());
}

void MariadbConnection::execute_prepared(std::string_view sql, std::vector<uint64_t> parameters,
                                         std::vector<uint64_t>& values) {
  if (!statements_.contains(sql.data())) {
    Statement created(mysql_stmt_init(handle_.get()), mysql_stmt_close);
    if (mysql_stmt_prepare(created.get(), sql.data(), sql.size()) != 0) {
      throw std::runtime_error(mysql_stmt_error(created.get()));
    }
    statements_.emplace(sql.data(), std::move(created));
  }
  MYSQL_STMT* const statement = statements_.at(sql.data()).get();
  std::vector<uint64_t> row(mysql_stmt_field_count(statement));
  mysql_stmt_bind_param(statement, bind_values(parameters).data());
  if (mysql_stmt_execute(statement) == 0) {
    mysql_stmt_bind_result(statement, bind_values(row).data());
    while (mysql_stmt_fetch(statement) == 0) values.insert(values.end(), row.begin(), row.end());
  }
  if (mysql_stmt_errno(statement) != 0) throw std::runtime_error(mysql_stmt_error(statement));
}

}  // namespace hivegraph::bench
