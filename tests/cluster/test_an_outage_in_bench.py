"""`bench` reports an outage at its whole length."""

import time

import pytest

from harness import Row, paused, wait_until

OUTAGE_S = 6


@pytest.mark.soak
def test_resends_during_an_outage_end_no_gap(cluster):
    def rows():
        """Gateway 0 pays throughout. Gateway 1 pays once, and then repeats that."""
        yield Row(0, 1, "transfer", 1, 0, 1)
        for tenth in range(1, 10_000):
            yield Row(tenth * 100_000, 0, "transfer", 0, 1, 1)
            yield Row(tenth * 100_000, 1, "resend", 1)

    before = cluster.position()
    load = cluster.start(rows(), cluster.shape.without_spare_gateways())
    wait_until("transfers settle", lambda: cluster.position() > before + 20)
    with paused(cluster.seat_processes(0, 1, 2, 3)):
        time.sleep(OUTAGE_S)
    assert load.finish()["longest_gap_ms"] > 1000 * OUTAGE_S / 2
