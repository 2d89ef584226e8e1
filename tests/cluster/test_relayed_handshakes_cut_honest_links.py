"""Whoever was dialled could once pass the handshake on to an honest process, which then dropped its true link to the dialler (C2).

The attacker has no key. It listens where its own seat's process did, and copies bytes to honest processes' ports."""

import os
import queue
import select
import socket
import struct
import threading
import time
import tomllib
from contextlib import contextmanager, suppress

import pytest

from harness import Process, paused, wait_until
from harness.rebuilds import SHORT_PERIOD, lease_s

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20
# A listener waits 5 s for the end of a handshake.
HANDSHAKE_KEEPS_S = 4


def address_of(text):
    host, port = text.split(":")
    return host, int(port)


def dialler_of(connection, pids):
    """On real machines the source address tells this. Here all dial from 127.0.0.1."""
    (source, source_port), (host, port) = connection.getpeername(), connection.getsockname()
    request = (struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF) + struct.pack("!HH", source_port, port)
               + socket.inet_aton(source).ljust(16, b"\0") + socket.inet_aton(host).ljust(16, b"\0")
               + struct.pack("=III", 0, 0xFFFFFFFF, 0xFFFFFFFF))
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + request)
        reply = kernel.recv(4096)
    if struct.unpack_from("=H", reply, 4)[0] != SOCK_DIAG_BY_FAMILY:
        return None
    wanted = f"socket:[{struct.unpack_from('=I', reply, 84)[0]}]"
    for pid in pids:
        with suppress(OSError):
            for entry in list(os.scandir(f"/proc/{pid}/fd")):
                with suppress(OSError):
                    if os.readlink(entry) == wanted:
                        return pid
    return None


@contextmanager
def relaying(addresses, targets):
    """Listens at `addresses`. A handshake from the process `pid` goes to targets[pid], but for its last message.

    That is kept until the target has closed the last such connection, which it does when the true link is back.
    Yields a list that gains the dialler's pid for each handshake.
    """
    ended, relayed = threading.Event(), []
    held = {pid: queue.Queue() for pid in targets}

    def begin(dialled):
        with dialled, suppress(OSError):
            dialled.settimeout(1)
            pid = dialler_of(dialled, targets)
            if pid is None:
                return
            onward = socket.create_connection(targets[pid], timeout=1)
            onward.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            onward.sendall(dialled.recv(65536))
            dialled.sendall(onward.recv(65536))
            held[pid].put((time.monotonic(), onward, dialled.recv(65536)))
            relayed.append(pid)

    def accept(listeners):
        while not ended.is_set():
            for listener in select.select(listeners, [], [], 0.2)[0]:
                begin(listener.accept()[0])

    def finish(handshakes):
        while not ended.is_set():
            with suppress(queue.Empty, OSError):
                begun, onward, last_message = handshakes.get(timeout=0.2)
                with onward:
                    if time.monotonic() < begun + HANDSHAKE_KEEPS_S:
                        onward.sendall(last_message)
                        onward.settimeout(HANDSHAKE_KEEPS_S)
                        while onward.recv(65536) and not ended.is_set():
                            pass

    def listen(address):
        with suppress(OSError):
            return socket.create_server(address)

    listeners = [wait_until(f"{address} is free", lambda: listen(address)) for address in addresses]
    threads = [threading.Thread(target=accept, args=[listeners])]
    threads += [threading.Thread(target=finish, args=[handshakes]) for handshakes in held.values()]
    for thread in threads:
        thread.start()
    try:
        yield relayed
    finally:
        ended.set()
        for thread in threads:
            thread.join()
        for listener in listeners:
            listener.close()


def reads_answered(cluster, seconds):
    """Of ordered reads, one after another: how long each took, or None if it had no answer in 5 s."""
    waits, deadline = [], time.monotonic() + seconds
    while (began := time.monotonic()) < deadline:
        done = cluster.run("balance", 0, "--gateway", cluster.shape.spare_gateway(0), "--timeout", 5, check=False)
        waits.append(round(time.monotonic() - began, 2) if done.returncode == 0 else None)
        time.sleep(0.5)
    print(waits)
    return waits


def between(pairs, pids, addresses):
    return {pids[one]: address_of(addresses[other]) for pair in pairs for one, other in (pair, pair[::-1])}


with_control = pytest.mark.parametrize("relays", [pytest.param(False, marks=pytest.mark.soak), True], ids=["control", "relaying"])


@with_control
def test_one_hostile_replica_does_not_stop_the_service(network, new_cluster, relays):
    """All that this takes is allowed in a replica's sandbox: its own port, and connections to replicas."""
    cluster = new_cluster()
    cluster.wait_until_whole()
    seats = cluster.seats()
    targets = between([(0, 1)], [seat["pid"] for seat in seats], [seat["address"] for seat in seats])
    with paused(cluster.seat_processes(3)):
        Process.of(seats[3]["pid"]).kill()
        with relaying([address_of(seats[3]["address"])], targets if relays else {}):
            time.sleep(5)
            assert None not in reads_answered(cluster, 30)


@pytest.mark.soak
@with_control
def test_two_hostile_doors_do_not_stop_four_honest_seats(network, new_cluster, relays):
    """The same goes for a door's sandbox. Every seat has an honest door meanwhile."""
    cluster = new_cluster()
    cluster.wait_until_whole()
    seats = cluster.seats()
    pids, addresses = [seat["pid"] for seat in seats], [seat["address"] for seat in seats]
    doors = [seats[2]["doors"][0], seats[3]["doors"][0]]
    with paused(Process.of(door["agent_pid"]) for door in doors):
        for door in doors:
            Process.of(door["pid"]).kill()
        with (relaying([address_of(doors[0]["address"])], between([(0, 1), (2, 3)], pids, addresses) if relays else {}),
              relaying([address_of(doors[1]["address"])], between([(0, 2), (1, 3)], pids, addresses) if relays else {})):
            time.sleep(5)
            assert None not in reads_answered(cluster, 30)


@pytest.mark.soak
@with_control
def test_one_hostile_seat_does_not_keep_honest_wardens_from_rebuilding(network, new_cluster, relays):
    """Only the wardens' links are touched, on which they confirm each other's clocks."""
    cluster = new_cluster(rebuild_period=SHORT_PERIOD)
    cluster.wait_until_whole()
    seats, lease = cluster.seats(), lease_s(cluster)
    home = cluster.dir / "wardens" / "seat3"
    settings = tomllib.loads((home / "warden.toml").read_text())
    targets = between([(0, 1)], [seat["warden_pid"] for seat in seats], settings["wardens"])
    # Every warden calls at these: the hostile warden's, and the doors of its spare replica hosts.
    spare = [address_of(host["agent"]) for host in settings["host"]
             if host["role"] == "replica" and host["name"] != seats[3]["host"]]
    addresses = [address_of(settings["listen"])] + [(host, port + 2) for host, port in spare]
    (home / "key").unlink()
    with paused(cluster.seat_processes(3)):
        Process.of(seats[3]["warden_pid"]).kill()
        with relaying(addresses, targets if relays else {}):
            time.sleep(10)
            before = [cluster.seat(seat)["rebuilds"] for seat in (0, 1)]
            reads_answered(cluster, 2 * lease)
            after = [cluster.seat(seat) for seat in (0, 1)]
            print([(seat["rebuilds"], seat["resumes"], seat["alarms"]) for seat in after])
            assert all(seat["rebuilds"] >= count + 2 and seat["resumes"] == 0 for seat, count in zip(after, before))
