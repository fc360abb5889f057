"""A local cluster whose nodes have controllable disks, clocks and links."""

import json
import os
import shutil
import struct
from contextlib import suppress
from pathlib import Path

import redis
from harness import REPOSITORY_ROOT, Cluster, Node, run_program
from network import enter_private_namespaces, mark_connections

TOOL_DIRECTORY = REPOSITORY_ROOT / "build"
# The 64-bit fields of Settings in preload_main.cc.
SETTING_NAMES = (
    "disk_delay_microseconds",
    "clock_offset_seconds",
    "rewrite_microseconds_per_mib",
    "is_direct_io_refused",
    "is_log_sync_skipped",
    "delayed_access_count",
    "shifted_clock_read_count",
)


class FaultyNode(Node):
    def __init__(self, cluster, name, ports):
        super().__init__(cluster, name, ports)
        self.index = len(cluster.nodes)
        # The packet filter tells the nodes apart by the group of their processes.
        self.group_id = self.peer_port
        mark_connections(self.group_id)
        self.volume = cluster.directory / name
        self.volume.mkdir()
        self.data_directory = self.volume / "data"
        self.has_own_file_system = self.index % 2 == 0
        if self.has_own_file_system:
            run_program("mount", "--types", "tmpfs", "--options", "size=1g", name, self.volume)
        self._settings_path = cluster.directory / f"{name}.faults"
        self._settings_path.write_bytes(bytes(8 * len(SETTING_NAMES)))
        environment = {
            "LD_PRELOAD": str(TOOL_DIRECTORY / "libhivegraph_preload.so"),
            "HIVEGRAPH_FAULT_FILE": str(self._settings_path),
        }
        self.undo_directory = cluster.directory / f"{name}.undo"
        if cluster.records_unsynced_writes:
            self.undo_directory.mkdir()
            environment["HIVEGRAPH_UNDO_DIRECTORY"] = str(self.undo_directory)
        self.process_options = {"group": self.group_id, "env": os.environ | environment}

    def try_command(self, *arguments: object):
        """Returns the reply to a command, or None if the command or the connection fails."""
        with suppress(redis.RedisError), self.connect(socket_timeout=10) as client:
            return client.execute_command(*arguments)

    def query_json(self, command: str):
        return json.loads(self.try_command(command) or "null")

    def set_disk_delay(self, delay_seconds: float) -> None:
        self.write_setting("disk_delay_microseconds", round(delay_seconds * 1e6))

    def set_clock_offset(self, offset_seconds: int) -> None:
        self.write_setting("clock_offset_seconds", offset_seconds)

    def set_rewrite_delay(self, seconds_per_mib: float) -> None:
        self.write_setting("rewrite_microseconds_per_mib", round(seconds_per_mib * 1e6))

    def limit_free_space(self, free_bytes: int | None) -> None:
        """None restores the volume's original size."""
        assert self.has_own_file_system
        is_limited = free_bytes is not None
        while True:
            size = shutil.disk_usage(self.volume).used + free_bytes if is_limited else "1g"
            # The remount fails if the node has written more since the measurement.
            options = ("--options", f"remount,size={size}")
            if run_program("mount", *options, self.volume, check=not is_limited).returncode == 0:
                return

    def copy_data(self) -> Path:
        """Returns a crash-consistent copy of the running node's data directory."""
        copy_directory = self.volume / "copy"
        self.pause()
        self.wait_until_paused()
        shutil.copytree(self.data_directory, copy_directory)
        self.resume()
        return copy_directory

    def restore_data(self, copy_directory: Path) -> None:
        self.delete_data()
        copy_directory.rename(self.data_directory)

    def write_setting(self, name: str, value: int) -> None:
        with self._settings_path.open("r+b") as settings_file:
            os.pwrite(
                settings_file.fileno(), struct.pack("q", value), 8 * SETTING_NAMES.index(name)
            )

    def read_setting(self, name: str) -> int:
        return memoryview(self._settings_path.read_bytes()).cast("q")[SETTING_NAMES.index(name)]


class FaultyCluster(Cluster):
    node_class = FaultyNode

    def __init__(
        self,
        directory: Path,
        node_count: int,
        server_options: dict,
        *,
        records_unsynced_writes: bool = False,
        **options,
    ):
        enter_private_namespaces()
        self.records_unsynced_writes = records_unsynced_writes
        arguments = [f"--{name}={value}" for name, value in server_options.items()]
        arguments += options.pop("server_arguments", [])
        super().__init__(directory, node_count, server_arguments=arguments, **options)

    def close(self) -> None:
        try:
            super().close()
        finally:
            for node in self.nodes:
                if node.has_own_file_system:
                    run_program("umount", node.volume)
                shutil.rmtree(node.volume)
                shutil.rmtree(node.undo_directory, ignore_errors=True)
