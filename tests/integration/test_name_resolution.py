"""Peers that are addressed by host name."""

import os

from harness import run_program

# Resolves every name to the loopback address, except one, whose lookup never returns.
RESOLVER_SOURCE = r"""
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
#include <unistd.h>
int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  while (host && strcmp(host, "slow.invalid") == 0) pause();
  const auto next = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return next("127.0.0.1", service, hints, result);
}
"""


def test_slow_lookup_delays_neither_other_peers_nor_shutdown(start_cluster, tmp_path):
    library_path = tmp_path / "resolver.so"
    run_program("g++", "-shared", "-fPIC", "-xc++", "-o", library_path, "-", input=RESOLVER_SOURCE)
    arguments = ["--advertise-host=fast.invalid", "--join=slow.invalid:1"]
    cluster = start_cluster(start=False, server_arguments=arguments)
    for node in cluster.nodes:
        node.process_options["env"] = os.environ | {"LD_PRELOAD": str(library_path)}
    cluster.start()
    cluster.run("init", "--timeout=20")
    assert cluster.connect().execute_command("EDGE.ADD", "follow", 1, 2) == 1
    assert cluster.nodes[0].stop() == 0
