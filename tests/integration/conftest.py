"""Fixtures that provide clusters of real processes."""

import itertools
from contextlib import ExitStack, contextmanager

import pytest
from harness import Cluster

EDGE_TYPE_NUMBERS = itertools.count()


@contextmanager
def create_cluster_factory(tmp_path_factory):
    def start_cluster(node_count=3, *, start=True, initialize=True, replica_count=3, **options):
        cluster = Cluster(tmp_path_factory.mktemp("cluster"), node_count, **options)
        cleanup.callback(cluster.close)
        print(f"node logs are in {cluster.directory}")
        if start:
            cluster.start()
        if start and initialize:
            cluster.initialize(replica_count)
        return cluster

    with ExitStack() as cleanup:
        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that starts a cluster for this test. Its keyword arguments go to Cluster."""
    with create_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture
def cluster(start_cluster):
    """A new, initialized cluster of three nodes."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A cluster for all tests of a module that inject no faults."""
    with create_cluster_factory(tmp_path_factory) as factory:
        yield factory()


@pytest.fixture
def edge_type(shared_cluster):
    """A new edge type in `shared_cluster`, which isolates a test's edges."""
    name = f"type{next(EDGE_TYPE_NUMBERS)}"
    shared_cluster.connect().execute_command("EDGE.CREATETYPE", name)
    return name
