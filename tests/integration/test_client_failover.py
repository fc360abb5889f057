"""Both packages under failures of nodes and of the network."""

import socket
import threading
import time
from contextlib import ExitStack

import pytest
from client_proxy import LISTEN_BACKLOG, start_proxy
from harness import HOST, scan_list, wait_until
from package_driver import LANGUAGES, get_error_code, start_driver
from test_rolling_restart import check_ordered_writes, start_ordered_writes, wait_for_readiness

MAX_FAILOVER_SECONDS = 2
MAX_COMMAND_SECONDS = 7


@pytest.fixture
def start_drivers():
    """A function that returns a connected driver for each language."""

    def start(*addresses, **options):
        drivers = [
            cleanup.enter_context(start_driver(language, *addresses, **options))
            for language in LANGUAGES
        ]
        assert [driver.execute("PING") for driver in drivers] == ["PONG"] * len(drivers)
        return drivers

    with ExitStack() as cleanup:
        yield start


def execute_on_all(drivers, *commands):
    for driver in drivers:
        driver.send_operation("execute", commands)
    return [driver.read_result() for driver in drivers]


def test_rolling_restart_fails_and_reorders_no_command(cluster, start_drivers):
    """There is no load balancer and no shutdown delay, and the routed clients know one address."""
    addresses = [node.address for node in cluster.nodes]
    drivers = [*start_drivers(addresses[0]), *start_drivers(addresses[0])]
    drivers += start_drivers(*addresses, routing=False)
    for target, driver in enumerate(drivers):
        start_ordered_writes(driver, target, pause_seconds=0.1 if target < 2 else 0)
    for node in cluster.nodes:
        assert node.stop() == 0
        node.start()
        wait_for_readiness(node)
        time.sleep(1)  # Until the clients use the node again.
    for target, driver in enumerate(drivers):
        check_ordered_writes(driver, target)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_failure_of_the_only_given_node_delays_a_command_by_2_s(cluster, start_drivers, fault):
    """ECHO needs no leader, so its delay is the client's own."""
    cluster.wait_until_healthy()
    drivers = start_drivers(cluster.nodes[0].address)
    for driver in drivers:
        driver.start_load([("ECHO", "#")], worker_count=4, pause_seconds=0.01)
    getattr(cluster.nodes[0], fault)()
    time.sleep(4)
    for driver in drivers:
        rounds = driver.stop_load()
        assert [round for round in rounds if round.results != [str(round.number)]] == []
        assert max(round.seconds for round in rounds) <= MAX_FAILOVER_SECONDS


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_node_failure_fails_no_read_and_repeats_no_write(cluster, start_drivers, fault):
    cluster.wait_until_healthy()
    node, other, _ = cluster.nodes
    drivers = start_drivers(node.address)
    for target, driver in enumerate(drivers):
        commands = [("EDGE.ADD", "follow", "#", target), ("EDGE.DEGREE", "like", "OUT", "#")]
        driver.start_load(commands, worker_count=4, pause_seconds=0.002)
    time.sleep(1)
    getattr(node, fault)()
    time.sleep(5)
    node.start() if fault == "kill" else node.resume()
    wait_for_readiness(node)
    for target, driver in enumerate(drivers):
        rounds = driver.stop_load()
        print(LANGUAGES[target], "max seconds:", max(round.seconds for round in rounds))
        assert {round.results[1] for round in rounds} == {0}
        failures = [round for round in rounds if round.results[0] != 1]
        assert {get_error_code(round.results[0]) for round in failures} <= {"INDETERMINATE"}
        assert len(failures) <= 4, "each worker can lose only its pending write"
        sources = set(map(int, scan_list(other.connect(), "IN", target, "LIMIT", 10_000)))
        assert sources | {round.number for round in failures} == {round.number for round in rounds}


def test_clients_follow_the_replacement_of_every_node(start_cluster, start_drivers):
    cluster = start_cluster(1, replica_count=1)
    [old_node] = cluster.nodes
    drivers = start_drivers(old_node.address)
    for target, driver in enumerate(drivers):
        start_ordered_writes(driver, target, pause_seconds=0.01)
    cluster.add_node().start()
    wait_until(lambda: len(cluster.run_json("status")["nodes"]) == 2, "the node has joined")
    time.sleep(6)  # Until the clients have reloaded the slots.
    cluster.run("node", "decommission", old_node.address)
    old_node.stop()
    time.sleep(1)
    for target, driver in enumerate(drivers):
        check_ordered_writes(driver, target)


def test_write_to_a_paused_node_fails_and_is_not_resent(cluster, start_drivers):
    node = cluster.nodes[0]
    drivers = start_drivers(node.address, routing=False)
    assert execute_on_all(drivers, ("EDGE.REMOVE", "follow", 1, 2)) == [[0], [0]]
    node.pause()
    node.wait_until_paused()
    # These exceed the socket buffers, so sending them blocks.
    writes = [("EDGE.ADD", "follow", 1, 2), *[("KV.PUT", "key", "x" * 2**20)] * 16]
    for results in execute_on_all(drivers, *writes):
        assert set(map(get_error_code, results)) == {"INDETERMINATE"}
    time.sleep(5)  # Until their deadlines have passed.
    node.resume()
    cluster.wait_until_healthy()
    reads = [("EDGE.GET", "follow", 1, 2), ("KV.GET", "key")]
    assert execute_on_all(drivers, *reads) == [[None, None]] * len(drivers)


@pytest.mark.parametrize("language", LANGUAGES)
def test_write_whose_reply_is_lost_is_not_resent(shared_cluster, edge_type, language):
    node = shared_cluster.nodes[0]
    dropped_replies = {b":1\r\n"}  # A resent write would get 0.

    def drop_reply_once(data):
        is_dropped = data in dropped_replies
        dropped_replies.discard(data)
        return not is_dropped

    with (
        start_proxy(node.port, filter_reply=drop_reply_once) as port,
        start_driver(language, f"{HOST}:{port}", routing=False) as driver,
    ):
        assert get_error_code(driver.execute("EDGE.ADD", edge_type, 1, 2)) == "INDETERMINATE"
        dropped_replies.add(b":1\r\n")
        assert driver.execute("EDGE.DEGREE", edge_type, "OUT", 1) == 1
        assert not dropped_replies


@pytest.mark.parametrize("fault", ["kill", "stop"])
def test_idle_client_continues_a_scan_after_a_restart(cluster, start_drivers, fault):
    node = cluster.nodes[0]
    drivers = start_drivers(node.address, routing=False)
    drivers[0].execute_pipeline([("EDGE.ADD", "like", id, 1, "TIME", id) for id in (1, 2)])
    cursor, _ = drivers[1].execute("EDGE.PAGE", "like", "IN", 1, "LIMIT", 1)
    getattr(node, fault)()
    node.start()
    cluster.wait_until_healthy()
    for target, driver in enumerate(drivers):
        assert driver.execute("EDGE.ADD", "follow", 1, target) == 1
        assert driver.execute("EDGE.PAGE", "like", "IN", 1, "CURSOR", cursor) == ["0", ["1"]]


def test_client_does_not_follow_its_address_into_another_cluster(start_cluster, start_drivers):
    cluster = start_cluster(1, replica_count=1)
    [node] = cluster.nodes
    drivers = start_drivers(node.address)
    node.delete_data()
    node.start()
    cluster.initialize(replica_count=1)
    for [result] in execute_on_all(drivers, ("KV.PUT", "key", "value")):
        assert get_error_code(result) == "UNAVAILABLE"
        assert "is not in cluster" in result["message"]
    assert node.connect().execute_command("KV.GET", "key") is None


def test_client_works_if_no_advertised_address_is_reachable(start_cluster, start_drivers):
    """This listener never answers, like a firewall that drops packets."""
    host = "127.0.0.2"
    cluster = start_cluster(1, start=False, server_arguments=[f"--advertise-host={host}"])
    [node] = cluster.nodes
    node.peer_address = f"{host}:{node.peer_port}"
    with socket.create_server((host, node.port)):
        cluster.start()
        cluster.initialize(replica_count=1)
        for target, driver in enumerate(start_drivers(node.address)):
            writes = [("EDGE.ADD", "follow", source, target) for source in range(10)]
            assert driver.execute_pipeline(writes) == [1] * len(writes)


def test_command_times_out_only_while_no_reply_arrives(shared_cluster, start_drivers):
    """The node answers the probes, which have their own connection."""
    is_finished = threading.Event()

    def delay_reply(data: bytes) -> bool:
        time.sleep(4 * (b"delayed" in data) + (b"paced" in data))
        return b"withheld" not in data or is_finished.wait()

    # The second pipeline's replies arrive in parts, over more than 6 s.
    pipelines = [["delayed 1", "delayed 2"], ["paced".ljust(2**20)] * 8]
    with start_proxy(shared_cluster.nodes[0].port, filter_reply=delay_reply) as port:
        groups = [start_drivers(f"{HOST}:{port}", routing=False) for _ in range(3)]
        for drivers, texts in zip(groups, [*pipelines, ["withheld"]], strict=True):
            for driver in drivers:
                driver.send_operation("execute", [("ECHO", text) for text in texts])
        results = [[driver.read_result() for driver in drivers] for drivers in groups]
        is_finished.set()
        assert results[:2] == [[texts] * len(LANGUAGES) for texts in pipelines]
        assert {get_error_code(result) for [result] in results[2]} == {"UNAVAILABLE"}


def test_replies_match_their_commands_after_an_outage(shared_cluster, start_drivers):
    is_reachable = threading.Event()
    is_reachable.set()
    with ExitStack() as cleanup:
        node_port = shared_cluster.nodes[0].port
        port = cleanup.enter_context(start_proxy(node_port, lambda _: is_reachable.wait()))
        cleanup.callback(is_reachable.set)
        drivers = start_drivers(f"{HOST}:{port}", routing=False)
        for driver in drivers:
            driver.start_load([("ECHO", "#")], worker_count=20, pause_seconds=0.01)
        is_reachable.clear()
        # With a full backlog, the kernel drops connection requests, as a broken network does.
        for _ in range(LISTEN_BACKLOG + 2):
            filler = cleanup.enter_context(socket.socket())
            filler.setblocking(False)
            filler.connect_ex((HOST, port))
        time.sleep(20)
        is_reachable.set()
        time.sleep(5)
        for driver in drivers:
            rounds = driver.stop_load()
            failures = [round for round in rounds if round.results != [str(round.number)]]
            assert {get_error_code(round.results[0]) for round in failures} == {"UNAVAILABLE"}
            assert not [round for round in rounds[-100:] if round in failures]
            assert max(round.seconds for round in rounds) < MAX_COMMAND_SECONDS
