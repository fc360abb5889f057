"""The split limits of the deployment benchmark, derived from the server's defaults."""

# What the server's defaults give 40B edges on 192 reactors. Update these with the defaults.
FULL_SPLIT_MULTIPLE = 16
FULL_SPLIT_SIZE_MIB = FULL_SPLIT_MULTIPLE * 64
FULL_SPLIT_LINK_COUNT = FULL_SPLIT_MULTIPLE * 262_144
FULL_MERGE_LINK_COUNT = 65_536

# At size 1, 8 reactors hold a tenth of the data that they hold in the full cluster.
REFERENCE_REACTOR_COUNT = 8
REFERENCE_DATA_SHARE = 0.1


def compute_split_settings(size: float, reactor_count: int, split_scale: float) -> dict[str, int]:
    """Returns server options that give each reactor as many replicas as in the full cluster.

    The limits are proportional to the data of a reactor, and are multiplied by `split_scale`.
    The server does not raise a limit that is set explicitly.
    """
    share = split_scale * REFERENCE_DATA_SHARE * size * REFERENCE_REACTOR_COUNT / reactor_count
    limits = {
        "split-size-mib": share * FULL_SPLIT_SIZE_MIB,
        "split-link-count": share * FULL_SPLIT_LINK_COUNT,
        "merge-link-count": share * FULL_MERGE_LINK_COUNT,
    }
    return {name: max(1, round(value)) for name, value in limits.items()}
