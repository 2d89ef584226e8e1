"""A period costs the same whatever the stores hold. It counts processes, links and bytes, never seconds."""

from collections import defaultdict
from dataclasses import dataclass
from statistics import mode

import pytest

from harness import Process, stores, wait_until
from harness.rebuilds import SHORT_PERIOD, leased_processes

SEGMENT_BITS = 8
SEAT = 1


@dataclass
class Period:
    processes: int
    vault_sockets: int
    warden_state_bytes: int
    # Into the store, for each entry that the journal has gained.
    stored_bytes: float


def leased_in(seat, leased):
    agents = filter(None, (Process.of(host["agent_pid"]) for host in seat["hosts"]))
    return leased & {process for agent in agents for process in agent.descendants()}


def sockets_of(vault, seats, leased):
    """A replica or vault that another seat is rebuilding is two processes. Only the one with more links to `vault` counts."""
    own, table = vault.sockets(), vault.tcp_table()
    links = {table[name][1::-1] for name in own if name in table}
    far_ends = {name for name, row in table.items() if row[:2] in links}
    count = len(own)
    for seat in seats:
        by_program = defaultdict(list)
        for process in leased_in(seat, leased):
            by_program[process.program()].append(len(far_ends.intersection(process.sockets())))
        count -= sum(sum(counts) - max(counts) for counts in by_program.values())
    return count


def measure_a_period(new_cluster, history):
    """The processes, links and state are those of one seat between its rebuilds, as most looks find them."""
    cluster = new_cluster(rebuild_period=SHORT_PERIOD, segment_bits=SEGMENT_BITS, history=history)
    store, state = stores.store_of(cluster, SEAT), cluster.dir / "wardens" / f"seat{SEAT}" / "state"
    stores.wait_until_history_is_complete(cluster)
    old = {file: file.stat().st_mtime_ns for file in stores.files_in(store)}
    load = cluster.start_load(rate=400)
    looks = []

    def is_rebuilt(times):
        seats = cluster.seats()
        own = seats[SEAT]
        is_settled = len(own["vaults"]) == len(own["doors"]) == 1 and own["vaults"][0]["serving"] and not (own["rebuild"] or own["kept"])
        if is_settled and (vault := Process.of(own["vaults"][0]["pid"])) and vault.age_s() > 3:
            leased = leased_processes(cluster)
            looks.append((len(leased_in(own, leased)), sockets_of(vault, seats, leased), state.stat().st_size))
        return all(min(seat["rebuilds"], seat["vault_rebuilds"]) >= times for seat in seats)

    wait_until("everything is rebuilt twice, and was seen between rebuilds", lambda: is_rebuilt(2) and len(looks) >= 20)
    load.finish()
    cluster.verify()
    cluster.down()
    assert {file: file.stat().st_mtime_ns for file in old} == old
    new = set(stores.files_in(store)) - old.keys()
    assert {file.suffix for file in new} == {".0"}
    entries = sum(file.is_relative_to(store / "segment") for file in new) << SEGMENT_BITS
    usual = [mode(column) for column in zip(*looks)]
    return Period(*usual, sum(file.stat().st_size for file in new) / entries)


@pytest.mark.long
def test_a_period_costs_the_same_with_a_hundred_times_the_history(new_cluster):
    small, large = (measure_a_period(new_cluster, history) for history in ("1MB", "100MB"))
    print(small, large)
    assert (large.processes, large.vault_sockets, large.warden_state_bytes) == (
        small.processes, small.vault_sockets, small.warden_state_bytes)
    # A page that closes during one run may not during the other.
    assert large.stored_bytes < 1.1 * small.stored_bytes
