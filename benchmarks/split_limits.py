"""The split limits of the deployment benchmark, derived from the server's defaults."""

# What the server's defaults give 40B edges on 192 reactors. Update these with the defaults.
FULL_SPLIT_SIZE_MIB = 64
FULL_SPLIT_LINK_COUNT = 8 * 262_144
FULL_MERGE_LINK_COUNT = 65_536
FULL_SHARDS_PER_REACTOR = 42_000 / 192
# The server raises its link limit by `split-link-count` for each multiple of this many shards.
SHARD_COUNT_PER_RISE = 1024

# At size 1, 8 reactors hold a tenth of the data that they hold in the full cluster.
REFERENCE_REACTOR_COUNT = 8
REFERENCE_DATA_SHARE = 0.1


def compute_split_settings(size: float, reactor_count: int, split_scale: float) -> dict[str, int]:
    """Returns server options that give each reactor as many replicas as in the full cluster.

    The limits are proportional to the data of a reactor, and are multiplied by `split_scale`.
    """
    share = split_scale * REFERENCE_DATA_SHARE * size * REFERENCE_REACTOR_COUNT / reactor_count
    shard_count = FULL_SHARDS_PER_REACTOR * reactor_count / split_scale
    # The server's rise cannot be disabled, so the configured limit cancels it in advance.
    rise_factor = min(8, 1 + shard_count // SHARD_COUNT_PER_RISE)
    limits = {
        "split-size-mib": share * FULL_SPLIT_SIZE_MIB,
        "split-link-count": share * FULL_SPLIT_LINK_COUNT / rise_factor,
        "merge-link-count": share * FULL_MERGE_LINK_COUNT,
    }
    return {name: max(1, round(value)) for name, value in limits.items()}
