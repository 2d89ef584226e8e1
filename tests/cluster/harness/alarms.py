"""Follows one alarm through its trouble. test_monitoring.py fails if the runbook has an alarm that no test does this for."""

from contextlib import contextmanager

from .waiting import PATIENCE_S, wait_until


def details_of(cluster, name, seat):
    """With no seat, of the alarms about members."""
    status = cluster.json("status", check=False)
    alarms = status["alarms"] if seat is None else status["seats"][seat]["alarms"]
    return [alarm["detail"] for alarm in alarms if alarm["name"] == name]


@contextmanager
def begins_and_ends(name, cluster, seat, trouble, ends_within_s=PATIENCE_S):
    """`trouble` is a context manager. The body runs while the alarm is raised, and gets its details."""
    with trouble:
        details = wait_until(f"{name} begins", lambda: details_of(cluster, name, seat))
        yield " ".join(details)
    wait_until(f"{name} ends", lambda: not details_of(cluster, name, seat), ends_within_s)
