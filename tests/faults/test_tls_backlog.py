"""TLS records do not hide from a node that a backlog is still being delivered."""

import socket
import ssl
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import HOST, Cluster, create_tls_options
from raw_client import encode_command

SEGMENT_BYTES = 1447
QUEUED_BYTES = 4000 * SEGMENT_BYTES


def test_expired_backlog_of_whole_records_stays_refused_on_a_slow_link(
    create_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = create_cluster(1, **create_tls_options(tmp_path))
    cluster.start()
    cluster.initialize(replica_count=1)
    execute = cluster.connect().execute_command
    execute("KV.PUT", "large", bytes(2**20))
    context = ssl.create_default_context(cafile=tmp_path / "node.crt")
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = context.wrap_bio(incoming, outgoing, server_hostname=HOST)
    with socket.create_connection((HOST, cluster.nodes[0].port), 30) as link:
        while True:
            try:
                session.do_handshake()
                break
            except ssl.SSLWantReadError:
                link.sendall(outgoing.read())
                incoming.write(link.recv(2**16))
        session.write(encode_command("KV.GET", "large") * 64)  # Unread replies stall the rest.
        for index in range(7000):
            session.write(encode_command("KV.PUT", index, bytes(1000)))
        backlog = outgoing.read()

        def send_backlog() -> None:
            link.sendall(backlog[:QUEUED_BYTES])
            time.sleep(max(0, resume_time - time.monotonic()))
            for offset in range(QUEUED_BYTES, len(backlog), SEGMENT_BYTES):
                link.sendall(backlog[offset : offset + SEGMENT_BYTES])
                time.sleep(0.003)
            link.shutdown(socket.SHUT_WR)

        resume_time = time.monotonic() + 7
        with ThreadPoolExecutor(1) as executor:
            sender = executor.submit(send_backlog)
            time.sleep(resume_time - time.monotonic())
            while link.recv(2**20):
                pass
            sender.result()
    assert execute("KV.GET", 6990) is None
