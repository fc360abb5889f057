"""A healthy node must name the node and the stage that delay its requests."""

import json
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from diagnostics import SlowRequest, read_slow_log
from faulty_cluster import FaultyCluster
from harness import Node, wait_until
from raw_client import RawClient, encode_command

# Below the liveness timeout, so that no leader changes.
DELAY_SECONDS = 0.3
MIN_DELAY_US = 0.9e6 * DELAY_SECONDS

pytestmark = pytest.mark.quick


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[FaultyCluster]:
    with closing(FaultyCluster(tmp_path, 3, {}, thread_count=1)) as cluster:
        cluster.start()
        cluster.initialize()
        cluster.wait_until_healthy()
        yield cluster


def find_vertex(leader: Node, direction: str) -> int:
    """Returns a vertex whose `follow` list in `direction` has that leader."""
    client = leader.connect(decode_responses=True)

    def search_vertices() -> int | None:
        for vertex in range(1, 200):
            [part] = client.execute_command("EDGE.LOCATE", "follow", direction, vertex)
            if part[2] == leader.address:
                return vertex
        return None

    return wait_until(search_vertices, f"{leader.name} leads an {direction} list")


def send_during_pause(
    entry: Node, paused_nodes: list[Node], *commands: tuple[object, ...]
) -> list[SlowRequest]:
    """Returns the entries of the commands, which it sends as one pipeline."""
    with RawClient(entry) as client:
        client.execute_command("SLOWLOG", "RESET")
        for node in paused_nodes:
            node.pause()
            node.wait_until_paused()
        start_time = time.monotonic()
        client.socket.sendall(b"".join(encode_command(*command) for command in commands))
        time.sleep(DELAY_SECONDS)
        for node in paused_nodes:
            node.resume()
        assert not any(client.read_reply().startswith(b"-") for _ in commands)
        elapsed_us = 1e6 * (time.monotonic() - start_time)
    entries = read_slow_log(entry)[::-1]
    assert [request.arguments[0] for request in entries] == [command[0] for command in commands]
    assert all(MIN_DELAY_US < request.duration_us < 1.1 * elapsed_us for request in entries)
    return entries


def test_read_and_the_requests_behind_it_name_the_paused_leader(cluster: FaultyCluster) -> None:
    entry, leader, _ = cluster.nodes
    remote, local = find_vertex(leader, "OUT"), find_vertex(entry, "OUT")
    entries = send_during_pause(
        entry,
        [leader],
        ("EDGE.PAGE", "follow", "OUT", remote),
        ("EDGE.PAGE", "follow", "OUT", local),
        ("EDGE.ADD", "follow", remote, find_vertex(entry, "IN")),
    )
    assert [request.longest_stage for request in entries] == ["hop", "earlier_replies", "ordering"]
    assert {request.node for request in entries} == {leader.address}
    [wait, *_] = cluster.run_json("status", "--top")["top"]["waits"]
    assert (wait["node"], wait["stage"]) == (leader.address, "hop")


@pytest.mark.parametrize("first_leader_index", [0, 1])
def test_write_names_its_paused_second_leader(
    cluster: FaultyCluster, first_leader_index: int
) -> None:
    """A first leader on the entry node relays the reply; otherwise the second one sends it."""
    entry, _, second_leader = cluster.nodes
    source = find_vertex(cluster.nodes[first_leader_index], "OUT")
    command = ("EDGE.ADD", "follow", source, find_vertex(second_leader, "IN"))
    [request] = send_during_pause(entry, [second_leader], command)
    assert (request.longest_stage, request.node) == ("second_hop", second_leader.address)


@pytest.mark.parametrize(("name", "stage"), [("ADD", "replication"), ("GET", "confirmation")])
def test_request_names_the_paused_follower_that_the_quorum_needs(
    cluster: FaultyCluster, name: str, stage: str
) -> None:
    entry, follower, absent = cluster.nodes
    edge = ("follow", find_vertex(entry, "OUT"), find_vertex(entry, "IN"))
    absent.kill()
    entry.connect().execute_command("EDGE.ADD", *edge)
    entry.connect().execute_command("EDGE.REMOVE", *edge)
    [request] = send_during_pause(entry, [follower], (f"EDGE.{name}", *edge))
    assert (request.longest_stage, request.node) == (stage, follower.address)


@pytest.mark.parametrize("slow_index", [0, 1], ids=["leader", "follower"])
def test_write_names_the_slow_disk_that_the_quorum_needs(
    cluster: FaultyCluster, slow_index: int
) -> None:
    leader, entry, absent = cluster.nodes
    edge = ("follow", find_vertex(leader, "OUT"), find_vertex(leader, "IN"))
    absent.kill()
    cluster.nodes[slow_index].set_disk_delay(DELAY_SECONDS / 4)
    entry.connect().execute_command("EDGE.ADD", *edge)
    [request] = read_slow_log(entry, 1)
    assert (request.longest_stage, request.node) == ("log", cluster.nodes[slow_index].address)


def test_paused_entry_node_blames_itself_and_not_the_leader(cluster: FaultyCluster) -> None:
    entry, leader, _ = cluster.nodes
    command = encode_command("EDGE.PAGE", "follow", "OUT", find_vertex(leader, "OUT"))
    with RawClient(entry) as client:
        leader.pause()
        leader.wait_until_paused()
        client.socket.sendall(command)
        observer = entry.connect()
        wait_until(
            lambda: "edge.page" in [row["cmd"] for row in observer.client_list()], "it has started"
        )
        entry.pause()
        entry.wait_until_paused()
        leader.resume()
        time.sleep(2 * DELAY_SECONDS)
        entry.resume()
        assert client.read_reply().startswith(b"*2")
    [request] = read_slow_log(entry, 1)
    assert (request.longest_stage, request.node) == ("stall", entry.address)


def test_command_that_waits_in_the_socket_of_a_paused_node_is_slow(cluster: FaultyCluster) -> None:
    entry = cluster.nodes[0]
    [request] = send_during_pause(entry, [entry], ("EDGE.DEGREE", "follow", "OUT", 1))
    assert (request.longest_stage, request.node) == ("socket", entry.address)


def test_request_that_waits_for_an_election_names_the_lost_leader(cluster: FaultyCluster) -> None:
    entry, leader, _ = cluster.nodes
    vertex = find_vertex(leader, "OUT")
    leader.pause()
    leader.wait_until_paused()
    entry.connect().execute_command("EDGE.PAGE", "follow", "OUT", vertex)
    assert read_slow_log(entry, 1)[0].node == leader.address
    top = json.loads(entry.try_command("ADMIN.TOP"))
    assert (top["waits"][0]["node"], top["silent_nodes"]) == (leader.address, [leader.address])


def test_reads_that_share_fetches_of_a_hot_list_name_its_paused_leader(
    cluster: FaultyCluster,
) -> None:
    entry, leader, _ = cluster.nodes
    vertex = find_vertex(leader, "IN")
    command = encode_command("EDGE.PAGE", "follow", "IN", vertex)
    observer = entry.connect()
    with RawClient(entry) as first, RawClient(entry) as second:

        def send_burst() -> bool:
            first.socket.sendall(command * 500)
            assert all(first.read_reply().startswith(b"*2") for _ in range(500))
            return observer.info()["coalesced_reads_total"] > 5000

        wait_until(send_burst, "the list is hot")
        leader.pause()
        leader.wait_until_paused()
        observer.slowlog_reset()
        for client in (first, second):  # The second read waits for the fetch of the first.
            client.socket.sendall(command)
            time.sleep(DELAY_SECONDS / 6)
        leader.resume()
        assert first.read_reply() == second.read_reply()
    causes = [(request.longest_stage, request.node) for request in read_slow_log(entry)]
    assert causes == [("hop", leader.address)] * 2
