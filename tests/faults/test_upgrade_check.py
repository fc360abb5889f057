"""A node must not convert its store while peers run that would then refuse it."""

import socket
import struct

from harness import HOST, start_program


def test_node_keeps_its_store_format_beside_a_peer_of_an_earlier_protocol(create_cluster):
    node, peer = create_cluster(2).nodes
    store_directory = node.data_directory / "store"
    store_directory.mkdir(parents=True)
    identity = struct.pack("<IQ", 2, 0)  # The format version and a checksum.
    (store_directory / "identity").write_bytes(identity)

    with (
        socket.create_server((HOST, peer.peer_port)) as listener,
        start_program(*node.build_command()) as process,
    ):
        listener.settimeout(60)
        connection, _ = listener.accept()
        with connection:
            connection.sendall(struct.pack("<12sI16x", b"HIVEGRAPH\r\n", 2))
            assert process.wait(timeout=30) == 1
    assert [path.read_bytes() for path in store_directory.iterdir()] == [identity]
