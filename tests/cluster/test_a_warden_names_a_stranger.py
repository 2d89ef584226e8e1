"""One seat's warden must not be able to make the others look broken into."""

import random
import socket
import time

import pytest

from harness.alarms import details_of
from harness.known_bug import expect, known_bug
from harness.machines import make_key


@pytest.mark.soak
@known_bug("C980")
def test_honest_seats_raise_no_alarm(cluster, scratch):
    stranger = "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
    cluster.down()
    key = make_key(scratch / "key")
    with (cluster.dir / "wardens/seat2/warden.toml").open("a") as config:
        config.write(f'\n[[host]]\nname = "stranger"\nrole = "replica"\nagent = "{stranger}:7400"\nkey = "{key}"\n')
    cluster.up()
    with socket.create_server((stranger, 7401)):
        cluster.rebuild(0)
        for _ in range(30):
            details = details_of(cluster, "forbidden_address", 0)
            expect(not details, f"seat 0 says {details}")
            time.sleep(1)
