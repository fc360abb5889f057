// A blocking connection to MariaDB's `graph` database.
#pragma once

#include <mysql.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "hivegraph/client.h"

namespace hivegraph::bench {

// Not thread-safe. Functions throw std::runtime_error.
class MariadbConnection {
 public:
  explicit MariadbConnection(const client::ClientOptions& options);

  // Returns the first column of the first row, if there is one.
  std::optional<std::string> execute_text(const std::string& sql);
  // Returns the number of rows affected.
  uint64_t execute_update(const std::string& sql);

  // Prepares `sql`, which must be a literal, on first use. All parameters and columns are unsigned
  // integers. Appends the rows to `values`.
  void execute_prepared(std::string_view sql, std::vector<uint64_t> parameters,
                        std::vector<uint64_t>& values);

 private:
  using Statement = std::unique_ptr<MYSQL_STMT, decltype(&mysql_stmt_close)>;

  std::unique_ptr<MYSQL, decltype(&mysql_close)> handle_;
  std::map<const char*, Statement> statements_;
};

}  // namespace hivegraph::bench
