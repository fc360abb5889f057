"""Unmodified redis-py, ioredis and node-redis, in standalone and cluster mode."""

import pytest
from harness import run_program
from package_driver import build_node_command, build_python_command

NODE_LIBRARIES = ["ioredis", "node-redis", "node-redis-5", "node-redis-5-resp3"]
PYTHON_PROGRAM = """
import sys
import redis
from hivegraph import tag_vertex

class_name, port, edge_type = sys.argv[1:]
client = getattr(redis, class_name)(host="127.0.0.1", port=int(port), decode_responses=True)
execute, hub, ids = client.execute_command, 2**64 - 1, range(2**63, 2**63 + 250)
pipeline = client.pipeline(transaction=False)
for time_ms, source in enumerate(ids):
    pipeline.execute_command("EDGE.ADD", edge_type, tag_vertex(source), hub, "TIME", time_ms)
assert pipeline.execute() == [1] * len(ids)
page = execute("EDGE.PAGE", edge_type, "IN", tag_vertex(hub), "ASC", "LIMIT", 1000)
assert page == ["0", list(map(str, ids))]
page = execute("EDGE.MERGE", edge_type, "OUT", 2, *ids[:2], "LIMIT", 1)
assert page[1] == [[str(ids[1]), str(hub), 1]]
assert execute("EDGE.REMOVE", edge_type, ids[0], hub) == 1
assert execute("EDGE.CREATETYPE", edge_type) == execute("KV.PUT", edge_type, "näh") == "OK"
assert execute("KV.GET", edge_type) == "näh"
print("passed")
"""


def build_stock_command(library, mode, node, edge_type):
    if library != "redis-py":
        return build_node_command("test/check_stock_client.js", library, mode, node.port, edge_type)
    class_name = "RedisCluster" if mode == "cluster" else "Redis"
    return build_python_command("-c", PYTHON_PROGRAM, class_name, node.port, edge_type)


@pytest.mark.parametrize("mode", ["standalone", "cluster"])
@pytest.mark.parametrize("library", ["redis-py", *NODE_LIBRARIES])
def test_commands_keep_ids_above_2_to_the_63(shared_cluster, edge_type, library, mode):
    command = build_stock_command(library, mode, shared_cluster.nodes[0], edge_type)
    assert run_program(*command).stdout == "passed\n"
