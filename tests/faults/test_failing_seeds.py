"""Simulator seeds that show an open bug. A change of the server can alter their course."""

from harness import BINARY_PATH, run_program
from known_issues import detect_known_issue, expect_known_issue


@expect_known_issue("a restored node counts as a fork after copies of all disks", strict=False)
def test_cluster_serves_after_copies_that_follow_a_restore() -> None:
    simulator_path = BINARY_PATH.with_name("hivegraph_simulate")
    result = run_program(simulator_path, "--seed", 940013482, check=False)
    with detect_known_issue():
        assert "the cluster is not repaired" not in result.stdout + result.stderr
    assert result.returncode == 0
