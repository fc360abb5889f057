"""The split limits of the deployment benchmark, derived from the server's defaults."""

from typing import NamedTuple


class SplitDefaults(NamedTuple):
    """What a server's defaults give 40B edges on 192 reactors."""

    size_mib: int
    link_count: int
    # Set for a server that raises even an explicit link limit, once for each 1,024 shards.
    shards_per_reactor: float = 0
    # Set for a server whose link limit depends on the list: the mean number of cuts of a hub.
    cuts_per_hub: float = 0


# Update "current" with the server's defaults. See journal/shard-count.md.
SPLIT_DEFAULTS = {
    "current": SplitDefaults(size_mib=16 * 64, link_count=16 * 262_144, cuts_per_hub=3.9),
    "0.1": SplitDefaults(size_mib=64, link_count=8 * 262_144, shards_per_reactor=42_000 / 192),
}
FULL_MERGE_LINK_COUNT = 65_536
FULL_MEAN_HUB_LINK_COUNT = 9.3e6

# At size 1, 8 reactors hold a tenth of the data that they hold in the full cluster.
REFERENCE_REACTOR_COUNT = 8
REFERENCE_DATA_SHARE = 0.1


def compute_link_limit(defaults: SplitDefaults, reactor_count: int) -> float:
    """Returns the constant link limit that gives full-size hubs the defaults' cuts per reactor."""
    reactor_share = reactor_count / REFERENCE_REACTOR_COUNT
    if defaults.cuts_per_hub == 0:
        return defaults.link_count / reactor_share
    # A list that grows in time order is first cut at the limit, and then at each half of it.
    return 2 * FULL_MEAN_HUB_LINK_COUNT / (defaults.cuts_per_hub * reactor_share + 1.5)


def compute_split_settings(
    defaults: SplitDefaults, size: float, reactor_count: int, split_scale: float
) -> dict[str, int]:
    """Returns server options that give each reactor as many replicas as in the full cluster.

    The limits follow the data of a reactor, and are multiplied by `split_scale`.
    """
    hub_share = split_scale * REFERENCE_DATA_SHARE * size
    share = hub_share * REFERENCE_REACTOR_COUNT / reactor_count
    # The configured link limit cancels in advance a rise that cannot be disabled.
    rise_factor = min(8, 1 + defaults.shards_per_reactor * reactor_count / split_scale // 1024)
    limits = {
        "split-size-mib": share * defaults.size_mib,
        "split-link-count": hub_share * compute_link_limit(defaults, reactor_count) / rise_factor,
        "merge-link-count": share * FULL_MERGE_LINK_COUNT,
    }
    return {name: max(1, round(value)) for name, value in limits.items()}
