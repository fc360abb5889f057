"""The arithmetic of benchmarks/time_breakdown.py."""

from collections import Counter

import pytest
from harness import REPOSITORY_ROOT


def test_means_of_ranks_match_those_of_the_requests(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.syspath_prepend(REPOSITORY_ROOT / "benchmarks")
    from time_breakdown import RANKS, compute_mean_ms, merge_bands

    def create_band(duration_us: int) -> dict[int, Counter[str]]:
        exponent = duration_us.bit_length() - 1
        index = 4 * (exponent - 5) + (duration_us >> (exponent - 2)) % 4
        return {index: Counter(count=1, hop=duration_us // 4, log=duration_us * 3 // 4)}

    durations_us = range(1024, 8192, 4)
    bands = merge_bands(map(create_band, durations_us))
    for low, high in RANKS.values():
        expected_ms = (1024 + (low + high) / 2 * (8192 - 1024)) / 1000
        expected_means = {"hop": expected_ms / 4, "log": 3 * expected_ms / 4}
        assert compute_mean_ms(bands, (low, high)) == pytest.approx(expected_means, rel=0.005)
