"""The faults. Each is a context manager that holds for `nodes` during its block.

Leaving the block ends the fault, except that stopped processes stay stopped. Each fault asserts
that it has taken effect.
"""

import random
import signal
import time
import zlib
from contextlib import ExitStack, contextmanager

from harness import wait_until
from network import drop_packets, get_links_between
from power_loss import undo_unsynced_writes


@contextmanager
def expect_increase(nodes, counter_name):
    """Ends the block only once the counter has increased on one of `nodes`."""

    def read_total():
        return sum(node.read_setting(counter_name) for node in nodes)

    initial_total = read_total()
    yield
    wait_until(lambda: read_total() > initial_total, f"{counter_name} has increased")


@contextmanager
def kill_nodes(run, nodes):
    run.count_fault("kill", nodes)
    with run.expect_state("unresponsive", nodes):
        # The signals go out first, so that the nodes stop at the same instant.
        for node in nodes:
            node.process.kill()
        for node in nodes:
            node.kill()
            assert node.process.returncode == -signal.SIGKILL, f"{node.name} had already exited"
    yield


@contextmanager
def cut_power(run, nodes):
    """The cluster must record unsynced writes. They are lost, or half of their blocks."""
    with kill_nodes(run, nodes):
        run.count_fault("power loss", nodes)
        for node in nodes:
            generator = run.random.choice([None, random.Random(run.random.random())])
            run.totals["files_with_undone_writes"] += undo_unsynced_writes(node, generator)
        yield


@contextmanager
def terminate_nodes(run, nodes):
    run.count_fault("SIGTERM", nodes)
    for node in nodes:
        assert node.stop() == 0
    yield


@contextmanager
def pause_nodes(run, nodes):
    run.count_fault("pause", nodes)
    with run.expect_state("unresponsive", nodes), ExitStack() as cleanup:
        for node in nodes:
            node.pause()
            cleanup.callback(node.resume)
        yield
        for node in nodes:
            node.wait_until_paused()


@contextmanager
def isolate_nodes(run, nodes):
    """`nodes` must be a minority."""
    run.count_fault("full partition", nodes)
    links = get_links_between(nodes, run.get_other_nodes(nodes))
    with drop_packets(links), run.expect_state("no_majority", nodes):
        yield


@contextmanager
def cut_all_links(run, nodes):
    """`nodes` must be all nodes."""
    run.count_fault("partition of every node", nodes)
    links = [(left, right) for left in nodes for right in nodes if left is not right]
    with drop_packets(links), run.expect_state("no_majority", nodes):
        yield


def cut_one_direction(run, nodes):
    is_outgoing = run.random.random() < 0.5
    run.count_fault("outgoing partition" if is_outgoing else "incoming partition", nodes)
    links = get_links_between(nodes, run.get_other_nodes(nodes))
    return drop_packets(link for link in links if (link[0] in nodes) == is_outgoing)


def cut_some_links(run, nodes):
    other_nodes = run.get_other_nodes(nodes)
    unreachable_nodes = run.random.sample(other_nodes, len(other_nodes) // 2)
    run.count_fault("partial partition", nodes + unreachable_nodes)
    return drop_packets(get_links_between(nodes, unreachable_nodes))


def lose_packets(run, nodes):
    run.count_fault("packet loss", nodes)
    links = get_links_between(nodes, run.get_other_nodes(nodes))
    return drop_packets(links, loss_percent=run.random.choice([2, 10, 30]))


@contextmanager
def shift_clocks(run, nodes):
    sign = run.random.choice([-1, 1])
    run.count_fault("clock forward" if sign > 0 else "clock backward", nodes)
    for node in nodes:
        node.set_clock_offset(sign * run.random.choice([7, 3600, 400 * 86400]))
    with expect_increase(nodes, "shifted_clock_read_count"):
        yield
    for node in nodes:
        node.set_clock_offset(0)


@contextmanager
def delay_disks(run, nodes, delay_seconds=None):
    run.count_fault("slow disk", nodes)
    with expect_increase(nodes, "delayed_access_count"):
        for node in nodes:
            node.set_disk_delay(delay_seconds or run.random.choice([0.02, 0.2, 3]))
        yield
    for node in nodes:
        node.set_disk_delay(0)


@contextmanager
def fill_disks(run, nodes):
    """A node may exit when a write fails, but it must not crash."""
    full_nodes = [node for node in nodes if node.has_own_file_system]
    for node in full_nodes:
        run.count_fault("full disk", [node])
        node.limit_free_space(0)
    yield
    for node in full_nodes:
        node.limit_free_space(None)
    time.sleep(1)  # A node whose write failed at the last moment is still exiting.


@contextmanager
def erase_disks(run, nodes):
    run.count_fault("empty disk", nodes)
    for node in nodes:
        node.delete_data()
        assert not node.data_directory.exists()
    yield


@contextmanager
def restore_old_disks(run, nodes):
    """The nodes run during the block, and then return to the data that they had before it."""
    run.count_fault("old disk", nodes)
    copies = []
    for node in nodes:
        with run.expect_state("unresponsive", [node]):  # copy_data() pauses it.
            copies.append(node.copy_data())
    yield
    for node, copy_directory in zip(nodes, copies, strict=True):
        node.kill()
        assert hash_files(copy_directory) != hash_files(node.data_directory)
        node.restore_data(copy_directory)


@contextmanager
def corrupt_disks(run, nodes):
    """Overwrites bytes of, truncates or deletes some of the files."""
    run.count_fault("corrupt disk", nodes)
    for node in nodes:
        node.kill()
        paths = sorted(path for path in node.data_directory.rglob("*") if path.is_file())
        # A separate generator keeps the later faults independent of the files' number and sizes.
        generator = random.Random(run.random.random())
        intact_hashes = hash_files(node.data_directory)
        # Truncating a file at its end changes nothing.
        while hash_files(node.data_directory) == intact_hashes:
            for path in generator.sample(paths, 3):
                run.log_event(f"{corrupt_file(path, generator)} {path.name}", [node])
    yield


def hash_files(directory) -> dict:
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {path.relative_to(directory): zlib.crc32(path.read_bytes()) for path in paths}


def corrupt_file(path, generator) -> str:
    """Returns the kind of damage."""
    content = bytearray(path.read_bytes())
    offset = generator.randint(0, len(content.rstrip(b"\0")))
    damage = generator.choice(["overwrote", "overwrote", "truncated", "deleted"])
    if damage == "deleted":
        path.unlink()
    elif damage == "truncated":
        path.write_bytes(content[:offset])
    else:
        content[offset : offset + 16] = generator.randbytes(16)
        path.write_bytes(content)
    return damage


NETWORK_FAULTS = (isolate_nodes, cut_one_direction, cut_some_links, lose_packets)
# These keep the nodes' data and processes, so they can be combined with any other fault.
TRANSIENT_FAULTS = (*NETWORK_FAULTS, pause_nodes, shift_clocks, delay_disks)
DISK_LOSS_FAULTS = (erase_disks, restore_old_disks, corrupt_disks)
MINORITY_FAULTS = (*TRANSIENT_FAULTS, *DISK_LOSS_FAULTS, kill_nodes, terminate_nodes, fill_disks)
CLUSTER_FAULTS = (kill_nodes, pause_nodes, cut_all_links, shift_clocks, delay_disks, fill_disks)
