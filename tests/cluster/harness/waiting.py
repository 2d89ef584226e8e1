"""Tests wait for conditions, never for the clock, so that a slow machine only makes them slow."""

import time

# Far more than anything should take: running out of it means "never", not "slowly".
PATIENCE_S = 120


def wait_until(what, condition, patience_s=PATIENCE_S, interval_s=0.2):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + patience_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {patience_s} s in vain until {what}"
        time.sleep(interval_s)
    return value


def holds_for(seconds, what, condition, interval_s=0.2):
    """For faults whose length is the point, and for things that must not happen."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        assert condition(), f"it stopped being true that {what}"
        time.sleep(interval_s)
