"""Emulates three zones on one machine, and starts a cluster in them. Requires root.

A zone is a network namespace. Its packets to other zones pass a TUN device and a relay that delays
them. The driver has an undelayed link to each zone, like a client that uses its own zone's nodes.
"""

import argparse
import ctypes
import fcntl
import os
import secrets
import struct
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from deployment import (
    DEFAULT_USER,
    Deployment,
    Layout,
    run_pinned,
    start_pinned,
    wait_until_listening,
)

ZONE_COUNT = 3
PEER_PORT_OFFSET = 100
CLONE_NEWNET = 0x40000000
# From linux/if_tun.h.
TUNSETIFF = 0x400454CA
TUNSETOFFLOAD = 0x400454D0
TUN_FLAGS = 0x5001  # IFF_TUN, IFF_NO_PI and IFF_VNET_HDR.
TUN_OFFLOADS = 0x3  # TUN_F_CSUM and TUN_F_TSO4, as a network card has.


@dataclass(frozen=True)
class Zone:
    host: str
    executor: ThreadPoolExecutor  # Its only thread, and that thread's children, are in the zone.
    device_descriptor: int
    cleanup: ExitStack

    def start_process(self, cpus: Sequence[int], *arguments: object, **options: Any) -> None:
        process = start_pinned(cpus, *arguments, **options)
        self.executor.submit(lambda: self.cleanup.enter_context(process)).result()


def run_ip_commands(*commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def enter_network_namespace() -> None:
    """Moves the calling thread into a new namespace."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise SystemExit(f"emulated zones need root: {os.strerror(ctypes.get_errno())}")
    run_ip_commands("link set lo up")


def configure_zone(index: int, host: str) -> int:
    """Moves the calling thread into a new zone, and returns the descriptor of its TUN device."""
    enter_network_namespace()
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"relay", TUN_FLAGS))
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_OFFLOADS)
    run_ip_commands(
        f"link add name driver type veth peer name zone{index} netns {os.getpid()}",
        f"address add {host}/24 dev driver",
        "link set dev driver up",
        "link set dev relay mtu 9000 txqueuelen 10000 up",
        f"route add 10.0.0.0/16 dev relay src {host}",
    )
    return descriptor


def create_zones(
    options: argparse.Namespace,
    layout: Layout,
    cleanup: ExitStack,
    command_prefix: Sequence[str] = (),
) -> list[Zone]:
    """Call it on the main thread, which then can reach only the zones."""
    enter_network_namespace()
    zones = []
    for index in range(ZONE_COUNT):
        host = f"10.0.{index}.1"
        executor = cleanup.enter_context(ThreadPoolExecutor(1))
        descriptor = executor.submit(configure_zone, index, host).result()
        cleanup.callback(os.close, descriptor)
        device = f"dev zone{index}"
        run_ip_commands(f"address add 10.0.{index}.2/24 {device}", f"link set {device} up")
        zones.append(Zone(host, executor, descriptor, cleanup))
    descriptors = [zone.device_descriptor for zone in zones]
    delay_us = round(1000 * options.round_trip_ms / 2)
    # The relay shares the driver's CPUs, and must preempt it to deliver on time.
    command = [
        "nice",
        "-n",
        -20,
        *command_prefix,
        options.network_binary,
        "relay",
        f"--delay-us={delay_us}",
    ]
    cleanup.enter_context(
        start_pinned(layout.driver_cpus, *command, *descriptors, pass_fds=descriptors)
    )
    return zones


def start_zoned_cluster(
    options: argparse.Namespace,
    layout: Layout,
    directory: Path,
    zones: Sequence[Zone],
    command_prefix: Sequence[str] = (),
) -> Deployment:
    """Assigns the nodes to `zones` in rotation. Each zone is a failure domain."""
    ports = range(options.base_port, options.base_port + layout.node_count)
    # A node requires credentials on any address but loopback.
    password_path, secret_path = directory / "password", directory / "peer-secret"
    for path in (password_path, secret_path):
        path.touch(mode=0o600)
        path.write_text(secrets.token_hex())
    run_pinned(
        layout.driver_cpus,
        *(options.server_binary, "user", "add", DEFAULT_USER, "--role=admin"),
        *(f"--users-file={directory / 'users'}", f"--password-file={password_path}"),
    )
    hosts = [zone.host for zone in zones]
    deployment = Deployment(
        [options.binary], ports, directory, hosts=hosts, password_path=password_path
    )
    peer_port_offset = max(PEER_PORT_OFFSET, layout.node_count)
    peers = [f"{host}:{port + peer_port_offset}" for host, port in deployment.endpoints]
    for index, (host, port) in enumerate(deployment.endpoints):
        settings = {
            "data-dir": directory / f"node{index}",
            "listen": f"{host}:{port}",
            "peer-listen": peers[index],
            "join": ",".join(peers),
            "failure-domain": f"zone{index % len(zones)}",
            "threads": layout.cores_per_node,
            "memory-mib": options.memory_mib,
            "users-file": directory / "users",
            "peer-secret-file": secret_path,
            "config": options.config,
        }
        arguments = [f"--{name}={value}" for name, value in settings.items() if value]
        command = [*command_prefix, options.server_binary, "server", *arguments]
        with (directory / f"node{index}.log").open("w") as log:
            zones[index % len(zones)].start_process(
                layout.get_node_cpus(index), *command, stdout=log, stderr=log
            )
    wait_until_listening(deployment.endpoints)
    for command in (["init"], ["status", "--wait-healthy"]):
        run_pinned(
            layout.driver_cpus,
            *command_prefix,
            options.server_binary,
            *command,
            *deployment.connection_arguments,
        )
    return deployment
