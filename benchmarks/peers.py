"""Starts the stores that Hivegraph is compared with.

Each has three copies and acknowledges a write once two have synced it. Its processes share all the
server CPUs, because a primary needs more of them than a replica.
"""

import getpass
import subprocess
import time
from collections.abc import Callable, Mapping
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from pathlib import Path

from deployment import (
    BUILD_DIRECTORY,
    HOST,
    REPLICA_COUNT,
    Deployment,
    Layout,
    build_pinned_command,
    fetch_info,
    fetch_text,
    run_pinned,
)

PEER_PROGRAMS = BUILD_DIRECTORY / "peers/bin"
PEER_DRIVER = BUILD_DIRECTORY / "peer_bench"
CATCH_UP_TIMEOUT_SECONDS = 1800
STOP_TIMEOUT_SECONDS = 120

Settings = Mapping[str, object]


def stop_process(process: subprocess.Popen[bytes]) -> None:
    """Shuts a server down cleanly if it can, so that its next start needs no recovery."""
    process.terminate()
    with suppress(subprocess.TimeoutExpired):
        process.wait(STOP_TIMEOUT_SECONDS)
    process.kill()
    process.wait()


@dataclass(frozen=True)
class PeerLauncher:
    layout: Layout
    directory: Path
    base_port: int
    cache_mib: int  # For each copy of the graph.
    shard_count: int | None
    syncs_primary: bool  # Valkey only.
    cleanup: ExitStack  # Stops the servers.
    process_ids: list[int] = field(default_factory=list)

    def start_server(self, port: int, *command: object) -> None:
        with (self.directory / f"{port}.log").open("w") as log:
            process = subprocess.Popen(
                build_pinned_command(self.layout.server_cpus, *command), stdout=log, stderr=log
            )
        self.process_ids.append(process.pid)
        self.cleanup.callback(stop_process, process)

    def wait_until(self, condition: Callable[[], object], timeout_seconds: float = 60) -> None:
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            with suppress(OSError, subprocess.CalledProcessError):
                if condition():
                    return
            time.sleep(0.2)
        logs = "".join(path.read_text()[-500:] for path in sorted(self.directory.glob("*.log"))[:3])
        raise SystemExit(f"the servers were not ready after {timeout_seconds} s:\n{logs}")


def start_sorted_set_shards(
    launcher: PeerLauncher, name: str, command: list[object], shard_count: int, settings: Settings
) -> Deployment:
    ports = range(launcher.base_port, launcher.base_port + shard_count * REPLICA_COUNT)
    primary_ports = {port: ports[index % shard_count] for index, port in enumerate(ports)}
    for port, primary_port in primary_ports.items():
        directory = launcher.directory / str(port)
        directory.mkdir(exist_ok=True)
        config = {"bind": HOST, "port": port, "dir": directory, **settings}
        if port != primary_port:
            config["slaveof"] = f"{HOST} {primary_port}"
        config_path = directory / "server.conf"
        config_path.write_text("".join(f"{key} {value}\n" for key, value in config.items()))
        launcher.start_server(port, *command, config_path)

    def is_caught_up(port: int) -> bool:
        offset = int(fetch_info(primary_ports[port])["master_repl_offset"])
        info = fetch_info(port)
        return info["master_link_status"] == "up" and int(info["slave_repl_offset"]) >= offset

    def wait_for_replicas(timeout_seconds: float = CATCH_UP_TIMEOUT_SECONDS) -> None:
        launcher.wait_until(lambda: all(map(is_caught_up, ports[shard_count:])), timeout_seconds)

    wait_for_replicas(60)
    driver_command: list[object] = [PEER_DRIVER, f"--store={name}"]
    return Deployment(driver_command, ports[:shard_count], launcher.directory, wait_for_replicas)


def start_valkey(launcher: PeerLauncher) -> Deployment:
    # Commands and syncs run on one thread, so only shards can use more cores.
    shard_count = launcher.shard_count or max(1, len(launcher.layout.server_cpus) * 2 // 3)
    settings = {
        "appendonly": "yes",
        "appendfsync": "always",
        # No fork may disturb a run, although a long-lived deployment needs rewrites.
        "auto-aof-rewrite-percentage": 0,
        "save": '""',
        "repl-diskless-sync-delay": 0,
        "client-output-buffer-limit": "replica 0 0 0",
        "hz": 500,  # Bounds the delay of a WAITAOF timeout on an idle shard.
        "latency-tracking": "no",
    }
    command: list[object] = [PEER_PROGRAMS / "valkey-server"]
    deployment = start_sorted_set_shards(launcher, "valkey", command, shard_count, settings)
    if launcher.syncs_primary:
        deployment.driver_command.append("--sync-primary")
    else:
        # A write waits for both replicas' syncs, so no sync blocks the thread that serves reads.
        for port in deployment.ports:
            fetch_text(port, "CONFIG SET appendfsync everysec")
    return deployment


def start_kvrocks(launcher: PeerLauncher) -> Deployment:
    # EXEC excludes every other command of its server during the sync, so shards help here too.
    shard_count = launcher.shard_count or len(launcher.layout.server_cpus)
    cache_mib = max(16, launcher.cache_mib // shard_count)
    settings = {
        "workers": 4,
        "rocksdb.write_options.sync": "yes",
        "replication-group-sync": "yes",
        "rocksdb.block_cache_size": cache_mib,
        "rocksdb.block_cache_type": "hcc",
        "rocksdb.compression": "lz4",
        "rocksdb.read_options.async_io": "no",
        "rocksdb.wal_size_limit_mb": 256,
        "rocksdb.wal_ttl_seconds": 60,
    }
    command: list[object] = [PEER_PROGRAMS / "kvrocks", "--config"]
    return start_sorted_set_shards(launcher, "kvrocks", command, shard_count, settings)


def start_mariadb_server(launcher: PeerLauncher, port: int) -> None:
    directory = launcher.directory / str(port)
    common_arguments = [
        "--no-defaults",
        f"--datadir={directory}",
        f"--tmpdir={directory}",  # A starting server deletes the temporary tables of others.
        f"--user={getpass.getuser()}",
        "--skip-name-resolve",
        "--innodb-log-file-size=1G",
    ]
    settings = {
        "bind-address": HOST,
        "port": port,
        "socket": directory / "socket",
        "server-id": port,
        "max-connections": 1000,
        "innodb-buffer-pool-size": f"{launcher.cache_mib}M",
        "innodb-flush-log-at-trx-commit": 1,
        "innodb-io-capacity": 10000,
        "transaction-isolation": "READ-COMMITTED",
        "log-bin": "binlog",
        "binlog-format": "ROW",
        "binlog-row-event-max-size": "1M",
        "binlog-annotate-row-events": "OFF",
        "binlog-expire-logs-seconds": 60,
        "max-binlog-size": "128M",
        "sync-binlog": 1,
        "sync-relay-log": 1,
        "rpl-semi-sync-master-enabled": int(port == launcher.base_port),
        "rpl-semi-sync-master-wait-point": "AFTER_SYNC",
        "rpl-semi-sync-master-timeout": 86_400_000,
        "rpl-semi-sync-slave-enabled": 1,
        "slave-parallel-threads": 8,
        "slave-parallel-max-queued": "4M",
    }
    if not directory.exists():
        directory.mkdir()
        run_pinned(launcher.layout.server_cpus, "mariadb-install-db", *common_arguments)
    arguments = (f"--{key}={value}" for key, value in settings.items())
    launcher.start_server(port, "/usr/sbin/mariadbd", *common_arguments, *arguments)


def start_mariadb(launcher: PeerLauncher) -> Deployment:
    """Starts one shard, whose primary uses every core and writes both directions atomically."""
    primary_port, *replica_ports = range(launcher.base_port, launcher.base_port + REPLICA_COUNT)

    def run_sql(port: int, sql: str) -> str:
        socket_path = launcher.directory / str(port) / "socket"
        command = ["mariadb", "--no-defaults", f"--socket={socket_path}", "--skip-column-names"]
        return subprocess.run(command, input=sql, text=True, capture_output=True, check=True).stdout

    def wait_for_replicas() -> None:
        position = run_sql(primary_port, "SELECT @@gtid_binlog_pos")
        launcher.wait_until(
            lambda: all(
                run_sql(port, "SELECT @@gtid_slave_pos") == position for port in replica_ports
            ),
            CATCH_UP_TIMEOUT_SECONDS,
        )

    driver_command: list[object] = [PEER_DRIVER, "--store=mariadb"]
    deployment = Deployment(driver_command, [primary_port], launcher.directory, wait_for_replicas)
    is_initialized = (launcher.directory / str(primary_port)).exists()
    ports = [primary_port, *replica_ports]
    for port in ports:
        start_mariadb_server(launcher, port)
    launcher.wait_until(lambda: all(run_sql(port, "SELECT 1") for port in ports))
    if is_initialized:
        wait_for_replicas()
        return deployment
    for port in replica_ports:
        run_sql(
            port,
            f"CHANGE MASTER TO master_host = '{HOST}', master_port = {primary_port},"
            " master_user = 'replica', master_use_gtid = slave_pos, master_connect_retry = 1",
        )
    run_sql(
        primary_port,
        f"SET sql_log_bin = 0; CREATE USER replica@'{HOST}';"
        f" GRANT REPLICATION SLAVE ON *.* TO replica@'{HOST}'",
    )
    for port in replica_ports:
        run_sql(port, "START SLAVE")
    run_sql(primary_port, Path(__file__).with_name("mariadb_schema.sql").read_text())
    return deployment


PEER_STARTERS = {"valkey": start_valkey, "kvrocks": start_kvrocks, "mariadb": start_mariadb}
