"""Marks the tests of open bugs as expected failures.

@expect_known_issue("EDGE.GET returns a removed edge after a restart")
def test_removed_edge_stays_absent(cluster):
    ...
    with detect_known_issue():
        assert client.execute_command("EDGE.GET", "follow", 1, 2) is None
"""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class KnownIssueError(Exception):
    """The symptom of an open bug, as opposed to a failure of its test's setup."""


def expect_known_issue(reason: str, *, strict: bool = True) -> pytest.MarkDecorator:
    """Returns a mark that expects KnownIssueError. Any other exception fails the test.

    So does a pass, unless `strict` is false, which is for a bug that does not show in every run.
    """
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=strict)


@contextmanager
def detect_known_issue(*symptom_types: type[BaseException]) -> Iterator[None]:
    """Converts `symptom_types`, by default AssertionError, into KnownIssueError."""
    expected_types = symptom_types or (AssertionError,)
    try:
        yield
    except expected_types as error:
        raise KnownIssueError(str(error)) from error
