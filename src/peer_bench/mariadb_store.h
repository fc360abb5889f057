// The load driver's adapter for MariaDB, with a LinkBench-style table.
#pragma once

#include <memory>

#include "bench/driver/store.h"

namespace hivegraph::bench {

// Uses the first address, which is the primary, and the schema of benchmarks/mariadb_schema.sql.
std::unique_ptr<Store> open_mariadb_store(const client::ClientOptions& options);

}  // namespace hivegraph::bench
