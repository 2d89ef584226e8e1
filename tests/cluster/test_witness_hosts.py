"""A replica and its witnesses, through pauses, replaced hosts and wrong clocks."""

import os
import shutil
import subprocess

import pytest

from harness import KEELHOLD, PATIENCE_S, Process, paused, wait_until
from harness.known_bug import expect, known_bug
from harness.machines import admin
from harness.processes import families
from harness.programs import BUILD


def witnesses_among(processes):
    return {one for one in processes if "\0witness\0" in one.command()}


def test_a_replica_that_was_paused_with_writes_under_way_needs_no_agent(cluster):
    load = cluster.start_load()
    seat, other, _ = cluster.followers()
    processes, others, replica = cluster.seat_processes(seat), cluster.seat_processes(other), cluster.replica(seat)
    witnesses = witnesses_among(processes)
    with paused(processes - witnesses - {replica}):
        with paused(witnesses):
            cluster.wait_for_progress()
            with paused([replica]):
                cluster.wait_for_progress(1000)
        with paused(others):
            cluster.wait_for_progress()
    load.finish()
    cluster.verify()


@pytest.mark.soak
@known_bug("G680")
def test_a_replica_needs_no_agent_to_dial_witnesses_that_have_restarted(cluster):
    cluster.wait_until_whole()
    seat, other, _ = cluster.followers()
    agent, others = Process.of(cluster.seat(seat)["agent_pid"]), cluster.seat_processes(other)
    witnesses = witnesses_among(cluster.seat_processes(seat))
    with paused({agent, *others}):
        for witness in witnesses:
            witness.kill()
        wait_until("they are gone", lambda: not any(witness.alive() for witness in witnesses))
        read = cluster.run("balance", 0, "--gateway", cluster.shape.spare_gateway(0), "--timeout", 8, check=False)
    assert cluster.transfer(0, 1, 5)["outcome"] == "ok"
    cluster.verify()
    expect(read.returncode == 0, "the cluster answers while the agent is paused")


def test_replacing_dead_witnesses_hosts_in_two_seats_ends_the_stall(cluster):
    cluster.wait_until_whole()
    supervisor = next(one for one in cluster.processes() if cluster.warden(0) in one.children())
    load = cluster.start_load()
    cluster.wait_for_progress()
    with paused([supervisor]):
        dead = {}
        for seat in cluster.seats()[:2]:
            # Three of four, so that neither replica can vote, nor could it resume.
            hosts = [host for host in seat["hosts"] if host["role"] != "door" and host["host"] != seat["host"]][:3]
            dead[seat["seat"]] = hosts, families([seat["warden_pid"], *(host["agent_pid"] for host in hosts)])
        lost = dead[0][1] | dead[1][1]
        for process in lost:
            process.kill()
        wait_until("they are gone", lambda: not any(process.alive() for process in lost))
        for number, (hosts, _) in dead.items():
            for host in hosts:
                shutil.rmtree(cluster.dir / "hosts" / host["host"])
            replaced = admin("replace-seat", "--dir", cluster.dir, "--seat", number, "--keep-warden")["hosts"]
            assert sum(host["new"] for host in replaced) == 3
    cluster.wait_for_progress()
    load.finish()
    cluster.verify()


def test_a_witness_ends_when_the_clock_is_set_back(cluster, scratch):
    cluster.down()
    trigger = scratch / "set-back"
    preload = {"LD_PRELOAD": str(BUILD / "tests" / "libset_back.so"), "SET_BACK_FILE": str(trigger)}
    with subprocess.Popen([KEELHOLD, "witness", "--config", cluster.dir / "hosts/seat0-replica1/agent.toml"],
                          env=os.environ | preload, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as witness:
        assert witness.stdout.read(1), "it reports once it serves"
        trigger.touch()
        assert witness.wait(PATIENCE_S) != 0
        assert b"clock was set back by 3600 s" in witness.stderr.read()
