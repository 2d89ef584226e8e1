"""Marks a test of an open bug. Only expect() may fail in it: a failed assert or wait is still a failure."""

import time
from collections.abc import Callable

import pytest


class StillOpenError(Exception):
    """The right behaviour did not show."""


def known_bug(name):
    return pytest.mark.xfail(strict=True, raises=StillOpenError, reason=name)


def expect(condition, what):
    if not condition:
        raise StillOpenError(what)


def expect_within(seconds: float, condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        expect(time.monotonic() < deadline, what)
        time.sleep(0.5)
