"""Replicas' disks come back old, and no confirmed transfer is lost: their witnesses have the votes."""

import os
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest

from harness import KEELHOLD, Process, holds_for, paused, stores, wait_until
from harness.processes import families


class Site:
    """A cluster whose wardens and agents the test runs itself, so that it can turn each machine off."""

    def __init__(self, cluster, request, root=None):
        """The machines run from a copy in `root`, if it is given. Clients keep their files where they are."""
        self.cluster, self.daemons, self.root = cluster, {}, root or cluster.dir
        request.addfinalizer(lambda: self.power_off(list(self.daemons)))
        cluster.down()
        plan = cluster.dir / "cluster.toml"
        plan.write_text(re.sub(r"one_machine = \w+", "one_machine = false", plan.read_text()))
        if root:
            shutil.copytree(cluster.dir, root)
            subprocess.run(["sync", "--file-system", root], check=True)
        self.boot(self.machines(*range(cluster.replicas)))
        wait_until("every seat is rebuilt after the restart", lambda: all(
            seat["rebuilds"] and seat["voting"] and not (seat["rebuild"] or seat["kept"]) for seat in cluster.seats()))

    def machines(self, *seats):
        root = self.root
        return [home for seat in seats for home in [root / f"wardens/seat{seat}", *sorted(root.glob(f"hosts/seat{seat}-*"))]]

    def host_of_replica(self, seat):
        return self.root / "hosts" / self.cluster.seat(seat)["host"]

    def boot(self, homes):
        for home in homes:
            if home not in self.daemons:
                role = "warden" if home.parent.name == "wardens" else "agent"
                with (self.cluster.home / "machines.log").open("a") as log:
                    self.daemons[home] = subprocess.Popen([KEELHOLD, role, "--config", home / f"{role}.toml"], stderr=log)

    def processes(self, homes):
        return families(self.daemons[home].pid for home in homes if home in self.daemons)

    def freeze(self, homes):
        frozen = set()
        while fresh := self.processes(homes) - frozen:
            for process in fresh:
                process.pause()
            frozen |= fresh
        return frozen

    def power_off(self, homes):
        frozen = self.freeze(homes)
        for process in frozen:
            process.kill()
        for home in set(homes) & set(self.daemons):
            self.daemons.pop(home).wait()
        wait_until("they are gone", lambda: not any(process.alive() for process in frozen))

    def back_up(self, folders, name="old"):
        """Returns what restores them."""
        copies = {folder: self.cluster.home / f"{name}-{index}" for index, folder in enumerate(folders)}
        for folder, copy in copies.items():
            shutil.copytree(folder, copy)

        def restore():
            for folder, copy in copies.items():
                shutil.rmtree(folder)
                shutil.copytree(copy, folder)

        return restore

    def pay_everything(self):
        assert self.cluster.transfer(0, 1, self.cluster.shape.opening_balance)["outcome"] == "ok"

    def expect_the_transfer_to_stand(self):
        """Only seat 2 has its block. No wrong answer comes while that is off, and all goes on once it is back."""
        cluster, balance = self.cluster, self.cluster.shape.opening_balance
        said = cluster.json("balance", 1, "--timeout", 20, check=False)
        assert said.get("balance", 2 * balance) == 2 * balance, "a confirmed transfer is lost"
        self.boot(self.machines(2))
        assert cluster.json("balance", 1, "--timeout", 120)["balance"] == 2 * balance
        assert cluster.transfer(0, 2, balance, "--timeout", 120)["outcome"] == "insufficient_funds"
        cluster.wait_until_whole()
        cluster.verify()


@pytest.fixture
def site(cluster, request):
    return Site(cluster, request)


def stop_for_a_copy(processes):
    wait_until("they stand still", lambda: all(
        Path(f"/proc/{process.pid}/task/{task}/stat").read_text().rpartition(")")[2].split()[0] in "Tt"
        for process in processes for task in os.listdir(f"/proc/{process.pid}/task")), interval_s=0.01)


@pytest.mark.parametrize("agents", ["paused", "running"])
def test_two_old_disks_lose_no_transfer(site, agents):
    """W94. Seats 0, 1 and 2 confirm a transfer, and the disks of the first two come back from before it."""
    cluster = site.cluster
    site.power_off(site.machines(3))
    victims = cluster.seats()[:2]
    for seat in victims if agents == "paused" else []:
        Process.of(seat["agent_pid"]).pause()
    with paused(replicas := [Process.of(seat["pid"]) for seat in victims]):
        stop_for_a_copy(replicas)
        restore = site.back_up([Path(seat["data_dir"]) for seat in victims])
    site.pay_everything()
    if agents == "paused":
        site.power_off(site.machines(2))
        time.sleep(5)
    site.power_off(site.machines(0, 1, 2))
    restore()
    site.boot(site.machines(0, 1, 3))
    site.expect_the_transfer_to_stand()


def test_a_host_that_boots_late_with_the_true_votes_is_heeded(site):
    """W110. Two whole seats are restored from a backup, but for a spare host each, which boots after they vote on a false word."""
    cluster = site.cluster
    third_vote = site.host_of_replica(3)
    site.power_off(site.machines(3))
    spare = [next(home for home in reversed(site.machines(seat)) if "replica" in home.name and home != site.host_of_replica(seat))
             for seat in (0, 1)]
    rest = [home for home in site.machines(0, 1) if home not in spare]
    with paused(site.freeze(rest)):
        time.sleep(0.1)
        restore = site.back_up(rest)
    site.pay_everything()
    time.sleep(3)
    site.power_off(site.machines(0, 1, 2))
    restore()
    site.boot(rest + [home for home in site.machines(3) if home != third_vote])
    cluster.confirm_disks_when_asked(absent=[2, 3])
    wait_until("both replicas vote", lambda: all(seat["voting"] for seat in cluster.seats()[:2]))
    site.boot(spare)
    time.sleep(5)
    site.boot(site.machines(3))
    site.expect_the_transfer_to_stand()


def test_with_every_disk_old_the_cluster_says_so_and_one_true_disk_is_enough(site):
    cluster = site.cluster
    disks = [Path(seat["data_dir"]) for seat in cluster.seats()]
    with paused(replicas := [cluster.replica(seat) for seat in range(4)]):
        stop_for_a_copy(replicas)
        restore = site.back_up(disks)
    # So that seat 2 is sure to have the block.
    site.power_off(site.machines(3))
    site.pay_everything()
    site.power_off(site.machines(0, 1, 2))
    restore_seat_two = site.back_up([disks[2]], "true")
    restore()
    site.boot(site.machines(0, 1, 2, 3))
    wait_until("an alarm says so", lambda: any(alarm["name"] == "batches_lost" for seat in cluster.seats() for alarm in seat["alarms"]))
    site.power_off(site.machines(2))
    restore_seat_two()
    site.expect_the_transfer_to_stand()


def test_recover_does_not_call_old_disks_complete(site):
    """W290. Every replica's disk comes back from before a transfer, and `recover` runs before any of them has."""
    cluster = site.cluster
    disks = [Path(seat["data_dir"]) for seat in cluster.seats()]
    with paused(replicas := [cluster.replica(seat) for seat in range(4)]):
        stop_for_a_copy(replicas)
        restore = site.back_up(disks)
    site.pay_everything()
    site.power_off(site.machines(0, 1, 2, 3))
    assert "Complete" in "".join(cluster.json("recover", "--examine")["text"])
    restore()
    stores.lose_tails(cluster)
    text = "".join(cluster.json("recover", "--examine")["text"])
    assert "NOT known" in text and "Complete" not in text


@pytest.mark.parametrize("replicas", [4, pytest.param(7, marks=pytest.mark.soak)])
def test_after_real_power_cuts_under_load_the_cluster_resumes_with_f_seats_dead(drive, new_cluster, request, replicas):
    """The file system drops all that was not synced. The first time, one replica's disk also comes back old."""
    cluster = new_cluster(replicas=replicas)
    site = Site(cluster, request, drive.root / "cluster")
    everything = site.machines(*range(replicas))
    for dead in ([], range(cluster.f), range(replicas - cluster.f, replicas)):
        load = cluster.start_load(rate=1000)
        disk = site.root / Path(cluster.seat(1)["data_dir"]).relative_to(cluster.dir)
        restore = lambda: None  # noqa: E731
        if not dead:
            with paused(replica := [cluster.replica(1)]):
                stop_for_a_copy(replica)
                restore = site.back_up([disk])
        cluster.wait_for_progress(500)
        site.freeze(everything)
        drive.cut_power(lambda: site.power_off(everything))
        restore()
        site.boot([home for home in everything if home not in site.machines(*dead)])
        if dead:
            cluster.confirm_disks_when_asked(absent=dead)
        cluster.wait_for_progress(500)
        load.finish(all_answered=False)
        site.boot(everything)
        wait_until("every seat is whole", lambda: all(seat["voting"] and not seat["rebuild"] for seat in cluster.seats()))
    cluster.verify()


def witnesses_of(cluster, seat):
    return sorted((process for process in cluster.seat_processes(seat) if "\0witness\0" in process.command()),
                  key=Process.command)


def alarms_of(cluster, seat):
    return {alarm["name"] for alarm in cluster.seat(seat)["alarms"]}


def test_witnesses_that_hang_or_die_stop_no_seat_and_come_back(cluster):
    load = cluster.start_load()
    # Of each seat's first replica, these two are the preferred.
    hung = [witness for seat in range(4) for witness in witnesses_of(cluster, seat)[1:3]]
    assert len(hung) == 8
    with paused(hung):
        cluster.wait_for_progress(200)
        wait_until("an alarm says so", lambda: all("witness_down" in alarms_of(cluster, seat) for seat in range(4)))
        wait_until("their agents replace them", lambda: not any(witness.alive() for witness in hung))
    for seat in range(4):
        for witness in witnesses_of(cluster, seat):
            witness.kill()
    cluster.wait_for_progress(200)
    wait_until("the alarms end", lambda: all("witness_down" not in alarms_of(cluster, seat) for seat in range(4)))
    assert [seat["rebuilds"] for seat in cluster.seats()] == [0] * 4
    load.finish()
    cluster.verify()


def test_junk_at_the_witnesses_ports_harms_nothing(cluster):
    load = cluster.start_load()
    witnesses = [witness for seat in range(4) for witness in witnesses_of(cluster, seat)]
    held = []
    for witness in witnesses:
        (address,) = witness.listening_addresses()
        for junk in [b"", b"\x16\x03\x03\xff\xff", b"GET / HTTP/1.1\r\n\r\n", os.urandom(20_000)] * 5:
            held.append(socket.create_connection(address))
            held[-1].sendall(junk)
    cluster.wait_for_progress(200)
    holds_for(1, "every witness runs on", lambda: all(witness.alive() for witness in witnesses))
    for connection in held:
        connection.close()
    load.finish()
    cluster.verify()


def test_a_witness_can_be_given_another_port(cluster):
    cluster.transfer(0, 1, 5)
    cluster.down()
    for seat in range(4):
        warden = cluster.dir / "wardens" / f"seat{seat}" / "warden.toml"
        for agent in cluster.dir.glob(f"hosts/seat{seat}-[rv]*/agent.toml"):
            listen = re.search(r'^listen = "(.*)"', agent.read_text(), re.M)[1]
            moved = listen.partition(":")[0] + ":9999"
            agent.write_text(agent.read_text() + f'witness_listen = "{moved}"\n')
            warden.write_text(warden.read_text().replace(f'agent = "{listen}"\n', f'agent = "{listen}"\nwitness = "{moved}"\n'))
    cluster.up()
    assert {port for witness in witnesses_of(cluster, 0) for _, port in witness.listening_addresses()} == {9999}
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    cluster.verify()
