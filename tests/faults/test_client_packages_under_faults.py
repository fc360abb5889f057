"""The Python and Node.js packages under partitions and wrong clocks."""

import time
from contextlib import ExitStack, closing

import pytest
from faulty_cluster import FaultyCluster
from harness import wait_until
from network import drop_packets, get_links_between, has_dropped_packet
from package_driver import LANGUAGES, get_error_code, start_driver
from test_client_partitions import TABLE, drop_matching_packets


@pytest.fixture
def cluster(tmp_path):
    with closing(FaultyCluster(tmp_path, 3, {})) as cluster:
        cluster.start()
        cluster.initialize()
        cluster.wait_until_healthy()
        yield cluster


def start_drivers(cleanup, node, **options):
    drivers = [
        cleanup.enter_context(start_driver(name, node.address, **options)) for name in LANGUAGES
    ]
    for driver in drivers:
        assert driver.execute("KV.DELETE", "key") == 0
    return drivers


def test_put_that_a_link_delays_does_not_replace_a_newer_value(cluster):
    """The link passes keepalive probes and the client's PING, and the kernel retransmits later."""
    node = cluster.nodes[0]
    with ExitStack() as cleanup:
        drivers = start_drivers(cleanup, node, routing=False)
        with drop_matching_packets(f"tcp dport {node.port} ip length > 1400"):
            for driver in drivers:
                driver.send_operation("execute", [("KV.PUT", "key", "x" * 2000)])
            for driver in drivers:
                assert get_error_code(driver.read_result()[0]) == "INDETERMINATE"
            assert drivers[0].execute("KV.PUT", "key", "newer") == "OK"
            assert has_dropped_packet(TABLE)
        time.sleep(12)  # The retransmission interval has grown to about 6 s.
        assert drivers[0].execute("KV.GET", "key") == "newer"


def test_clients_leave_a_node_that_is_cut_off_from_its_peers(cluster):
    node, *others = cluster.nodes
    reads = [("EDGE.DEGREE", "follow", "OUT", vertex) for vertex in range(100)]
    with ExitStack() as cleanup:
        drivers = start_drivers(cleanup, node)
        with drop_packets(get_links_between([node], others)):
            for driver in drivers:
                wait_until(
                    lambda d=driver: d.execute_pipeline(reads) == [0] * 100, "reads succeed", 20
                )
            # The isolated node still answers PING, and must not attract the commands again.
            for driver in drivers:
                driver.start_load([("EDGE.DEGREE", "follow", "OUT", "#")], 2, 0.01)
            time.sleep(12)
            for driver in drivers:
                assert [round for round in driver.stop_load() if round.results != [0]] == []


@pytest.mark.parametrize("offset_seconds", [-3600, 3600])
def test_writes_succeed_on_a_node_with_a_wrong_clock(cluster, offset_seconds):
    node = cluster.nodes[0]
    with ExitStack() as cleanup:
        drivers = start_drivers(cleanup, node, routing=False)
        node.set_clock_offset(offset_seconds)
        wait_until(lambda: abs(node.connect().time()[0] - time.time()) > 60, "the clock has jumped")
        for driver in drivers:
            # A forward jump expires one write, after which the client reads the clock again.
            first_result = driver.execute("KV.DELETE", "key")
            assert first_result == 0 or get_error_code(first_result) == "UNAVAILABLE"
            time.sleep(0.5)
            assert driver.execute("KV.DELETE", "key") == 0
        cluster.run("import", "-", "--type=follow", input="source,target\n1,2\n")
    assert node.connect().execute_command("EDGE.EXISTS", "follow", "OUT", 1, 2) == [1]
