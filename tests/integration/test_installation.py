"""The installed binary, the installed C++ client and the Debian package."""

import time

import pytest
from edge_files import HUB_ID, import_edges
from harness import (
    BINARY_PATH,
    REPOSITORY_ROOT,
    create_tls_options,
    run_hivegraph,
    run_program,
    start_program,
)

pytestmark = pytest.mark.release_only

BUILD_DIRECTORY = BINARY_PATH.parent


@pytest.fixture
def prefix(tmp_path):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "prefix")
    return tmp_path / "prefix"


def build_client_project(source_directory, prefix):
    """Builds with the system's default compiler, and returns the project's program."""
    output_directory = prefix.parent / "build"
    run_program(
        "cmake",
        "-GNinja",
        "-S",
        source_directory,
        "-B",
        output_directory,
        f"-DCMAKE_PREFIX_PATH={prefix}",
    )
    run_program("cmake", "--build", output_directory)
    return output_directory / source_directory.name


def test_binary_needs_only_the_language_runtimes(prefix):
    lines = run_program("ldd", prefix / "bin/hivegraph").stdout.splitlines()
    libraries = {line.split()[0].split(".")[0] for line in lines if "=>" in line}
    assert libraries <= {"libc", "libm", "libstdc++", "libgcc_s"}


def test_moderation_scan_example_finds_blocked_followers(shared_cluster, prefix):
    import_edges(
        shared_cluster, "follow", {(source, HUB_ID): (source, b"") for source in range(30_000)}
    )
    program = build_client_project(REPOSITORY_ROOT / "examples/moderation_scan", prefix)
    blocked_ids = "\n".join(map(str, range(0, 40_000, 7)))
    result = run_program(program, shared_cluster.nodes[0].address, HUB_ID, input=blocked_ids)
    assert sorted(map(int, result.stdout.split())) == list(range(0, 30_000, 7))
    result = run_program(program, shared_cluster.nodes[0].address, HUB_ID, 7000, input=blocked_ids)
    assert sorted(map(int, result.stdout.split())) == list(range(7000, 30_000, 7))

    command = (program, shared_cluster.nodes[0].address, HUB_ID)
    result = run_program(*command, input="\ufeff100\r\n# Spam\n\n101 102 # Bots")
    assert sorted(result.stdout.split()) == ["100", "101", "102"]
    for text in ("id", "-1", "7,8", str(2**64)):
        result = run_program(*command, input=f"100\n{text}\n101\n", check=False)
        assert (result.returncode, result.stdout) == (1, "")
        assert f"line 2 must be an unsigned 64-bit integer, got '{text}'" in result.stderr


def test_typed_client_calls(shared_cluster, edge_type, prefix):
    program = build_client_project(REPOSITORY_ROOT / "tests/integration/typed_client_test", prefix)
    assert "[  PASSED  ]" in run_program(program, shared_cluster.nodes[0].address, edge_type).stdout


def test_client_retries_beside_an_untrusted_certificate(start_cluster, prefix, tmp_path_factory):
    program = build_client_project(REPOSITORY_ROOT / "tests/integration/tls_client", prefix)
    untrusted, trusted = (
        start_cluster(1, replica_count=1, **create_tls_options(tmp_path_factory.mktemp("tls")))
        for _ in range(2)
    )
    [node] = trusted.nodes
    ca_file = trusted.redis_options["ssl_ca_certs"]
    with start_program(program, ca_file, untrusted.get_addresses(), node.address) as process:
        print("before", file=process.stdin, flush=True)
        assert process.stdout.readline() == "before\n"
        node.kill()
        print("during", file=process.stdin, flush=True)
        time.sleep(1)
        node.start()
        assert process.stdout.readline() == "during\n"


def test_package_holds_binary_service_and_valid_configuration(start_cluster, tmp_path):
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path)
    (package_path,) = tmp_path.glob("hivegraph_*.deb")
    root = tmp_path / "root"
    run_program("dpkg-deb", "--extract", package_path, root)
    version = run_program(root / "usr/bin/hivegraph", "--version").stdout
    assert version == run_hivegraph("--version").stdout
    assert (root / "usr/lib/cmake/hivegraph/hivegraph-config.cmake").is_file()
    documentation = root / "usr/share/doc/hivegraph"
    assert "Apache License" in (documentation / "copyright").read_text()
    assert (documentation / "installation.md").is_file()
    configuration_path = "etc/hivegraph/hivegraph.toml"
    unit = (root / "lib/systemd/system/hivegraph.service").read_text()
    assert f"ExecStart=/usr/bin/hivegraph server --config /{configuration_path}\n" in unit

    # The harness overrides the file's directory and ports on the command line.
    arguments = ["--config", root / configuration_path]
    cluster = start_cluster(1, replica_count=1, server_arguments=arguments)
    assert cluster.connect().execute_command("EDGE.ADD", "follow", 1, 2) == 1
