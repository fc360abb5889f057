"""Measures Hivegraph, durable Valkey and a bare server under pools of unpipelined connections."""

import json
from collections.abc import Callable
from functools import partial
from typing import Any

from compare_peers import start_store
from deployment import Deployment, run_pinned, start_pinned, wait_until_listening
from deployment_report import Figures, divide_counts
from measurement import load_graph
from network_testbed import Testbed, summarize_run

INITIAL_SEARCH_SHARE = 0.7  # Of the saturation rate.
# Takes arguments for the driver, and returns its report.
PooledDriver = Callable[..., Any]


def start_bare_servers(testbed: Testbed) -> PooledDriver:
    options, layout = testbed.options, testbed.layout
    ports = range(options.base_port, options.base_port + testbed.core_count)
    for cpu, port in zip(layout.server_cpus, ports, strict=True):
        testbed.cleanup.enter_context(
            start_pinned([cpu], options.network_binary, "bare-server", f"--port={port}")
        )
    servers = Deployment([options.network_binary, "bare-load"], ports, options.data_parent)
    wait_until_listening(servers.endpoints)
    command = [
        *servers.driver_command,
        f"--address={servers.addresses}",
        f"--duration={options.duration}",
    ]
    return lambda *arguments: json.loads(run_pinned(layout.driver_cpus, *command, *arguments))


def start_valkey(testbed: Testbed) -> PooledDriver:
    deployment = start_store("valkey", testbed.options, testbed.layout, testbed.cleanup)
    load_graph(testbed.options, testbed.layout, deployment)
    deployment.driver_command.append(f"--wait-timeout-ms={testbed.options.wait_timeout_ms}")
    return partial(testbed.run_workload, deployment, "--pooled")


def start_hivegraph(testbed: Testbed) -> PooledDriver:
    _, deployment = testbed.start_cluster()
    testbed.warm_caches(deployment)
    return partial(testbed.run_workload, deployment, "--pooled")


STORE_STARTERS = {"bare": start_bare_servers, "valkey": start_valkey, "hivegraph": start_hivegraph}


def measure_store(testbed: Testbed, store_name: str) -> Figures:
    options, core_count = testbed.options, testbed.core_count
    run_driver = partial(
        STORE_STARTERS[store_name](testbed),
        f"--connections={options.connections_per_core * core_count}",
        f"--threads={len(testbed.layout.driver_cpus)}",
    )
    run = run_driver(*testbed.get_saturation_arguments())["runs"][-1]
    figures = {f"saturation_{name}": value for name, value in summarize_run(run).items()}
    del figures["saturation_offered_per_second"]
    figures["saturation_per_core"] = run["throughput"] / core_count
    if not options.no_search:
        rate = testbed.get_rate(INITIAL_SEARCH_SHARE * figures["saturation_per_core"])
        report = run_driver("--search", f"--rate={rate:.0f}")
        figures["pooled_per_core"] = report["metrics"]["max_rate"] / core_count
    return figures


def measure_pooled_clients(testbed: Testbed) -> Figures:
    """The figures of the other stores have their names as prefixes."""
    results = {}
    for store_name in testbed.options.store:
        with testbed.cleanup:
            results[store_name] = measure_store(testbed, store_name)
    own_figures = results.pop("hivegraph", {})
    figures: Figures = {}
    for store_name, result in results.items():
        figures |= {f"{store_name}_{name}": value for name, value in result.items()}
        if own_figures:
            name = next(reversed(result))
            figures[f"ratio_to_{store_name}"] = divide_counts(own_figures[name], result[name])
    return figures | own_figures
