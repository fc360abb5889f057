"""benchmarks/run_deployment.py on its smallest graph."""

import json
import os
import sys

import pytest
from harness import BINARY_PATH, REPOSITORY_ROOT, reserve_port, run_program

SERVER_COUNT = 3
PORT_OFFSETS = tuple(base + index for base in (0, 100, 200) for index in range(SERVER_COUNT))

pytestmark = pytest.mark.skipif(
    len(os.sched_getaffinity(0)) <= SERVER_COUNT, reason="each node and the driver need a CPU"
)


def run_deployment(directory, base_port, *arguments, **options):
    return run_program(
        sys.executable,
        REPOSITORY_ROOT / "benchmarks/run_deployment.py",
        f"--binary={BINARY_PATH}",
        f"--base-port={base_port}",
        f"--data-dir={directory / 'data'}",
        f"--output={directory / 'result.json'}",
        *(f"--nodes={SERVER_COUNT}", "--cores-per-node=1", "--memory-mib=1024"),
        *("--size=0.002", "--ids=time-ordered", "--properties", "--split-scale=1000"),
        *("--warmup=0", "--duration=1", "--settle-timeout=0", "--rate-per-core=500"),
        *arguments,
        **options,
    )


def test_loads_checks_and_reuses_data_directory(tmp_path):
    with reserve_port(PORT_OFFSETS) as port:
        first = run_deployment(tmp_path, port, "--mode=rate")
        loaded = json.loads((tmp_path / "result.json").read_text())
        second = run_deployment(tmp_path, port, "--mode=saturation", "--pipeline=1")
        reused = json.loads((tmp_path / "result.json").read_text())
        refusal = run_deployment(tmp_path, port, "--seed=2", check=False)

    assert first.stdout.splitlines()[-1].startswith("worst_p99_ms: ")
    assert second.stdout.splitlines()[-1].startswith("saturation_per_core: ")
    assert "Explained, %" in first.stdout
    assert "Generated" in first.stdout
    assert "Generated" not in second.stdout
    assert "--seed=1" in refusal.stderr
    for result in (loaded, reused):
        assert result["report"]["runs"][-1]["checked_page_count"] > 0
        assert result["figures"]["server_cpu_us_per_operation"] > 0
        for name in ("cache_loads_per_operation", "rewritten_disk_ratio"):
            assert result["figures"][name] >= 0  # A missing counter gives NaN.
        assert result["figures"]["peak_disk_ratio"] > 0
        assert result["figures"]["peak_memory_mib"] >= result["figures"]["resident_mib"] > 0
