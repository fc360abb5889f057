"""The routes that nodes report to clients."""

from collections.abc import Callable

from harness import Cluster, wait_until


def test_routes_stop_naming_a_dead_node(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(6, thread_count=1, memory_mib=128)
    cluster.wait_until_healthy()
    *survivors, victim = cluster.nodes
    clients = [node.connect() for node in survivors]
    victim.kill()

    def list_routed_addresses() -> set[str]:
        replies = [client.execute_command("EDGE.ROUTES") for client in clients]
        return {address.decode() for routes in replies for _, address in routes}

    # Repair would correct the routes after 60 s.
    wait_until(lambda: victim.address not in list_routed_addresses(), "no route names the node", 40)
