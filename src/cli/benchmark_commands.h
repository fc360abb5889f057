#pragma once

#include <functional>
#include <memory>

#include "bench/driver/store.h"
#include "cli/command.h"

namespace hivegraph::cli {

using StoreFactory =
    std::function<std::unique_ptr<bench::Store>(client::ClientOptions, bench::AccessOptions)>;

// Adds generate and bench, which work on the store that `open_store` returns.
void add_benchmark_commands(CLI::App& app, const StoreFactory& open_store);

}  // namespace hivegraph::cli
