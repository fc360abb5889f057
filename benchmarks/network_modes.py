"""The measurements of the network benchmark: zones, a slow node, CPU, peer bytes and a hot hub."""

import json
import math
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import network_probe
from deployment import REPLICA_COUNT, fetch_info, run_pinned, wait_until_listening
from deployment_modes import split_largest_shards
from deployment_report import Figures
from graph_samples import create_client, find_hub, sample_vertices
from measurement import create_data_directory
from network_testbed import SATURATION_PIPELINE_DEPTH, Testbed, summarize_run
from timeline import (
    DRIVER_STARTUP_SECONDS,
    LATENCY_TARGET_MS,
    compute_worst_p99_ms,
    print_timeline,
    sleep_until,
)
from zones import create_zones, start_zoned_cluster

# The targets' rates are for this many server cores, and are scaled to the actual number.
FULL_CORE_COUNT = 18
LIGHT_RATE = 100_000
ECHO_PORT_OFFSET = 200
SLOW_NODE_RATE_PER_CORE = 25_000
FAULT_SECOND = 3
STOP_SECONDS = 0.02
STOP_PERIOD_SECONDS = 0.06
HOT_PAGE_RATE = 500_000
HOT_ADD_RATE = 8000
HOT_LOOKUP_RATE = 5000
MAX_FILL_RATE = 30_000
MIN_DRIVER_RATE = 10


def move_to_end(figures: Figures, name: str) -> Figures:
    figures[name] = figures.pop(name)
    return figures


def measure_zones(testbed: Testbed) -> Figures:
    options, layout = testbed.options, testbed.layout
    directory = testbed.cleanup.enter_context(create_data_directory(options.data_parent))
    zones = create_zones(options, layout, testbed.cleanup)
    probe_command = (sys.executable, network_probe.__file__)
    echo_port = options.base_port + ECHO_PORT_OFFSET
    for zone in zones:
        zone.start_process(layout.driver_cpus, *probe_command, "echo", f"{zone.host}:{echo_port}")
    wait_until_listening([(zone.host, echo_port) for zone in zones])
    deployment = start_zoned_cluster(options, layout, directory, zones)
    testbed.load_cluster(deployment)
    saturation_per_core = testbed.warm_caches(deployment) / testbed.core_count
    with create_client(deployment.endpoints[0], deployment.password_path) as client:
        vertices = network_probe.choose_cached_vertices(client)
    start_argument = f"--start-time={time.time() + DRIVER_STARTUP_SECONDS}"
    probes = [
        zone.executor.submit(
            run_pinned,
            layout.driver_cpus,
            *(*probe_command, "measure", start_argument, f"--duration={options.duration}"),
            *replace(deployment, hosts=[zone.host], ports=[port]).connection_arguments,
            *("--vertices", *vertices, "--echo"),
            *(f"{other.host}:{echo_port}" for other in zones if other is not zone),
        )
        for zone, port in zip(zones, deployment.ports, strict=False)
    ]
    rate = testbed.get_rate(saturation_per_core / 2)
    run, figures = testbed.measure_traffic(deployment, f"--rate={rate}", start_argument)
    samples = [json.loads(probe.result()) for probe in probes]
    figures["saturation_per_core"] = saturation_per_core
    return move_to_end(figures | network_probe.compute_probe_figures(samples, run), "worst_p99_ms")


def stop_periodically(process_id: int, start_time: float, duration_seconds: float) -> None:
    try:
        for index in range(math.ceil(duration_seconds / STOP_PERIOD_SECONDS)):
            sleep_until(start_time + index * STOP_PERIOD_SECONDS)
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(STOP_SECONDS)
            os.kill(process_id, signal.SIGCONT)
    finally:
        os.kill(process_id, signal.SIGCONT)


def sample_leader_counts(port: int, start_time: float, duration_seconds: float) -> list[int]:
    leader_counts = []
    for second in range(int(duration_seconds) + 1):
        sleep_until(start_time + second)
        leader_counts.append(int(fetch_info(port)["leaders"]))
    return leader_counts


def measure_slow_node(testbed: Testbed) -> Figures:
    """Stops the node with the most leaders. The driver connects only to the other nodes."""
    cluster, deployment = testbed.start_cluster()
    testbed.warm_caches(deployment)
    slow_port = max(cluster.ports, key=lambda port: int(fetch_info(port)["leaders"]))
    process_id = cluster.read_process_id(cluster.ports.index(slow_port))
    start_time = time.time() + DRIVER_STARTUP_SECONDS
    duration = FAULT_SECOND + testbed.options.duration
    with ThreadPoolExecutor() as executor:
        sampler = executor.submit(sample_leader_counts, slow_port, start_time, duration)
        report = executor.submit(
            testbed.run_workload,
            replace(deployment, ports=[port for port in cluster.ports if port != slow_port]),
            f"--rate={testbed.get_rate(SLOW_NODE_RATE_PER_CORE)}",
            f"--start-time={start_time}",
            "--warmup=0",
            duration=duration,
        )
        stop_periodically(process_id, start_time + FAULT_SECOND, testbed.options.duration)
    run, leader_counts = report.result()["runs"][-1], sampler.result()
    print_timeline(run["timeline"])
    print("leaders of the slow node in each second:", *leader_counts)
    seconds = run["timeline"][FAULT_SECOND:]
    end_index = len(seconds)
    while end_index > 0 and compute_worst_p99_ms([seconds[end_index - 1]]) < LATENCY_TARGET_MS:
        end_index -= 1
    return summarize_run(run) | {
        "initial_leader_count": leader_counts[FAULT_SECOND],
        "final_leader_count": leader_counts[-1],
        "p99_ms_before_fault": compute_worst_p99_ms(run["timeline"][:FAULT_SECOND]),
        "p99_ms_in_last_quarter": compute_worst_p99_ms(seconds[len(seconds) * 3 // 4 :]),
        "seconds_until_latency_target": end_index if end_index < len(seconds) else math.inf,
    }


def measure_server_cpu(testbed: Testbed) -> Figures:
    _, deployment = testbed.start_cluster()
    testbed.warm_caches(deployment)
    rate_argument = f"--rate={testbed.get_rate(LIGHT_RATE / FULL_CORE_COUNT)}"
    # Lets the background work that saturation has deferred finish.
    testbed.run_workload(deployment, rate_argument, duration=testbed.options.warmup)
    return move_to_end(testbed.measure_traffic(deployment, rate_argument)[1], "server_cores")


def measure_peer_bytes(testbed: Testbed) -> Figures:
    cluster, deployment = testbed.start_cluster("merge-delay-ms = 3600000\n")
    node_count = testbed.layout.node_count
    shard_count = testbed.options.replicas_per_node * node_count // REPLICA_COUNT
    split_largest_shards(cluster, shard_count, timeout_seconds=300)
    testbed.warm_caches(deployment)
    _, figures = testbed.measure_traffic(
        deployment, *testbed.get_saturation_arguments(), f"--pipeline={SATURATION_PIPELINE_DEPTH}"
    )
    figures["replicas_per_node"] = cluster.sum_info_field("replicas") / node_count
    return move_to_end(figures, "peer_bytes_per_operation")


def measure_hot_hub(testbed: Testbed) -> Figures:
    """Fills the hub's newest sub-partition so that it reaches its limit a quarter into the run."""
    options = testbed.options
    _, deployment = testbed.start_cluster(f"split-link-count = {options.split_link_count}\n")
    testbed.warm_caches(deployment)
    client = testbed.cleanup.enter_context(create_client(deployment.endpoints[0]))
    hub = find_hub(client, sample_vertices(client, partition_count=32, count_per_partition=8))
    locate_hub = partial(client.execute_command, "EDGE.LOCATE", "follow", "IN", hub)
    full_rate = HOT_PAGE_RATE + HOT_ADD_RATE + HOT_LOOKUP_RATE
    rate, add_share = testbed.get_rate(full_rate / FULL_CORE_COUNT), HOT_ADD_RATE / full_rate
    initial_link_count = options.split_link_count - rate * add_share * options.duration / 4
    fill_count = initial_link_count - locate_hub()[0][1]
    if fill_count >= MIN_DRIVER_RATE:
        fill_seconds = max(1, fill_count / MAX_FILL_RATE)
        arguments = (f"--rate={fill_count / fill_seconds}", "--add-share=1", "--warmup=0")
        testbed.run_workload(deployment, "hot-hub", *arguments, duration=fill_seconds)
    initial_link_counts = [partition[1] for partition in locate_hub()]
    run, figures = testbed.measure_traffic(
        deployment, "hot-hub", f"--rate={rate}", f"--add-share={add_share}"
    )
    print_timeline(run["timeline"])
    final_link_counts = [partition[1] for partition in locate_hub()]
    figures["split_count"] = len(final_link_counts) - len(initial_link_counts)
    if figures["split_count"] < 1:
        raise SystemExit(
            f"expected a split, but the link counts of the sub-partitions of hub {hub.decode()}"
            f" went from {initial_link_counts} to {final_link_counts}"
        )
    for name in ("page", "add"):
        figures[f"{name}s_per_second"] = run["classes"][f"hot_{name}"]["count"] / options.duration
    return move_to_end(figures, "worst_p99_ms")
