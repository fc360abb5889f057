"""Each mode of benchmarks/run_network.py, and run_emulation.py, on a small graph."""

import json
import sys

import pytest
from harness import BINARY_PATH, REPOSITORY_ROOT, reserve_port, run_program
from test_deployment_benchmark import PORT_OFFSETS, SERVER_COUNT, pytestmark  # noqa: F401


@pytest.fixture
def run_mode(tmp_path):
    def measure_figures(mode, main_figure_name, *arguments):
        with reserve_port(PORT_OFFSETS) as port:
            result = run_program(
                sys.executable,
                REPOSITORY_ROOT / "benchmarks/run_network.py",
                *(f"--mode={mode}", f"--binary={BINARY_PATH}", f"--base-port={port}"),
                *(f"--data-parent={tmp_path}", f"--output={tmp_path / 'figures.json'}"),
                *(f"--nodes={SERVER_COUNT}", "--cores-per-node=1", "--memory-mib=1024"),
                *("--scale=0.005", "--warmup=0.1", "--duration=1", "--rate=2000"),
                *arguments,
            )
        assert result.stdout.splitlines()[-1].startswith(f"{main_figure_name}: ")
        assert [path.name for path in tmp_path.iterdir()] == ["figures.json"]
        return json.loads((tmp_path / "figures.json").read_text())

    return measure_figures


def test_pooled_clients_load_bare_server_and_cluster(run_mode):
    figures = run_mode("pooled", "saturation_per_core", "--no-search", "--connections-per-core=20")

    assert figures["saturation_failed_count"] == figures["bare_saturation_failed_count"] == 0
    assert figures["saturation_per_core"] > 0
    assert figures["bare_saturation_per_core"] > 0


def skip_without_zones():
    if run_program(
        "unshare", "--net", "ip", "tuntap", "add", "mode", "tun", check=False
    ).returncode:
        pytest.skip("emulated zones need root and TUN devices")


def test_emulated_cluster_has_latency_of_its_network_and_syncs(tmp_path):
    skip_without_zones()
    if b"__asan_init" in BINARY_PATH.read_bytes():
        pytest.skip("the sanitizer's runtime hides the preloaded clocks")

    run_program(
        sys.executable,
        REPOSITORY_ROOT / "benchmarks/run_emulation.py",
        *(f"--binary={BINARY_PATH}", f"--data-parent={tmp_path}"),
        *(f"--output={tmp_path / 'figures.json'}", "--nodes=3", "--reactors=2", "--scale=0.002"),
        *("--rate=20000", "--slowdown=10", "--duration=0.2", "--round-trip-ms=2", "--sync-ms=10"),
    )

    figures = json.loads((tmp_path / "figures.json").read_text())
    assert figures["failed_count"] == 0
    # An add needs two replicated commits in a row.
    assert figures["add_p50_ms"] >= 2 * (2 + 10)


def test_zones_delay_probes_and_replication(run_mode):
    skip_without_zones()

    figures = run_mode("zones", "worst_p99_ms", "--round-trip-ms=8")

    for name in ("round_trip", "own_page", "add"):
        assert figures[f"{name}_p50_ms"] >= 8
    assert figures["add_p50_round_trips"] == figures["add_p50_ms"] / figures["round_trip_p50_ms"]


def test_slow_node_delays_clients_of_other_nodes_at_first(run_mode):
    figures = run_mode("slow-node", "seconds_until_latency_target")

    assert figures["initial_leader_count"] > 0
    assert figures["p99_ms_in_last_quarter"] > 10


def test_server_cpu_is_measured_at_given_rate(run_mode):
    figures = run_mode("server-cpu", "server_cores")

    assert figures["offered_per_second"] == 2000
    assert figures["server_cores"] > 0


def test_peer_bytes_are_measured_after_splitting(run_mode):
    figures = run_mode("peer-bytes", "peer_bytes_per_operation", "--replicas-per-node=30")

    assert figures["replicas_per_node"] >= 30
    assert figures["peer_bytes_per_operation"] > figures["peer_messages_per_operation"] > 0


def test_hot_hub_splits_during_run(run_mode):
    arguments = ("--hub-followers=3000", "--split-link-count=1000", "--duration=4", "--rate=5000")

    figures = run_mode("hot-hub", "worst_p99_ms", *arguments)

    assert figures["split_count"] >= 1
    assert figures["pages_per_second"] > figures["adds_per_second"] > 0
