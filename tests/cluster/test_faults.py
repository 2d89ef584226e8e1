"""The runs of tests/faults, which docs/promises.md describes. FAULTS_SEED=word draws other faults."""

import os
import shlex
import subprocess
import sys

import pytest

from harness.programs import BUILD, ROOT

pytestmark = [pytest.mark.soak, pytest.mark.skipif(os.geteuid() != 0, reason="needs root, for namespaces and loop devices")]

SEVEN = "--replicas 7 --period 30"
PEAK = "--rate 30000 --gateways 6000 --accounts 2000000 --period 40 --segment-bits 16 --long 0"
# No more than f seats are hit, and each round lasts longer than a request may wait.
NARROW = "--hold 12 --long 0"
RUNS = {
    "seven": SEVEN,
    "no_doors": "--doors 0",
    "long_outages": "--long 0.7",
    "no_scheduled_rebuilds": "--period 960",
    "old_history": "--doors 2 --up '--history 10MB'",
    "hostile": "--hostile persist",
    "hostile_seven": f"--hostile persist {SEVEN}",
    "hostile_leader": f"--hostile persist --leaders --faults rebuild,strangers --seconds 660 {NARROW}",
    "two_faced_leader": f"--hostile persist --leaders --kinds two-faced --faults rebuild,gateway {NARROW}",
    "roaming": "--hostile roam",
    "roaming_seven": f"--hostile roam {SEVEN}",
    "hostile_doors": "--hostile doors --up=--kill-first",
    "strangers": f"--faults strangers,leased_strangers,headers,relay,payroll {NARROW}",
    "rollbacks": "--hostile persist --power-cuts --faults roll_back,roll_back,roll_back,blackout,one_witness,witnesses --long 0",
    "twin_gateways": "--twins 2 --faults empty_gateway,empty_gateway,gateway,kill,pause,cut_seat,crash_seat --long 0",
    "offers": "--routed 1 --twins 2 --period 30 --faults empty_gateway,gateway,kill,pause,cut_seat,crash_seat --long 0",
    "reused_logs": "--rate 3000 --period 960 --power-cuts --faults reused_logs --long 0",
    "loss_and_culprits": f"--period 960 --faults culprit,culprit,loss {NARROW}",
    "lost_logs": "--faults swap,replace_warden,kill,crash",
    "damaged_wardens": "--faults damage_warden,kill,crash",
    "old_wardens": "--faults old_warden",
    "power_cuts": "--power-cuts --faults crash,crash_seat,gateway,spoil,replace_warden,cut_seat",
    "bad_disks": "--power-cuts --faults fill,stall,fail,crash,kill,gateway",
    "peak": PEAK,
    "peak_damaged_keys": f"--twins 2 --faults damage_keys,damage_keys,kill,cut_seat {PEAK}",
    "peak_surge": f"--twins 2 --surge 300000 --faults rebuild --seconds 120 {PEAK}",
    "peak_hostile": f"--hostile persist {PEAK}",
    "peak_seven": f"--replicas 7 {PEAK}",
    "peak_seven_hostile": f"--replicas 7 --hostile persist {PEAK}",
    "peak_power_cuts": f"--doors 0 --power-cuts {PEAK}",
}
BANKS = {
    "banks": "--twins 2 --hostile persist --power-cuts",
    "lost_site_beside_a_hostile_seat": f"--replicas 8 --sites 4 --period 40 --hostile persist --faults lose_site {NARROW}",
    "nine_seats": "--replicas 9 --period 40 --hostile persist --power-cuts --faults lose_site,crash_seat,kill,cut_seat,gateway --long 0",
}
DEATHS = "dead_machines,dead_machines,dead_spares"
CHANGES = "unmount,unmount,read_only,move_away,lose_store,lose_records"
OUTAGE = "--period 960 --seconds 420 --rate 200"
DEPLOYED = {
    "plain": "",
    "dead_machines": f"--faults {DEATHS},kill,crash,cut --long 0",
    "changing_files": f"--faults {CHANGES},kill,crash --hold 5 --long 0",
    "smallest_plan_on_the_default_period": f"--faults {DEATHS},{CHANGES},kill,crash,cut --hosts 3,1,1 --period 960 --seconds 420 --long 0",
    "vaults_away": f"--faults vaults_away,kill,crash {OUTAGE}",
    "hosts_away": f"--faults hosts_away,kill,crash {OUTAGE}",
    "parts_away": f"--faults parts_away,kill,crash {OUTAGE}",
}


def run(script, *arguments):
    done = subprocess.run([sys.executable, ROOT / "tests" / "faults" / script, *arguments], capture_output=True, text=True,
                          env=os.environ | {"PATH": f"{BUILD / 'bin'}:{os.environ['PATH']}"})
    print(done.stdout)
    assert done.returncode == 0, done.stdout[:3000] + done.stderr[-3000:]


def play(scratch, flags, script="faults.py"):
    run(script, "--out", scratch / "run", "--seed", os.environ.get("FAULTS_SEED", "1"), *shlex.split(flags))


@pytest.mark.parametrize("name", RUNS)
def test_no_promise_is_broken(scratch, name):
    play(scratch, RUNS[name])


@pytest.mark.parametrize("name", DEPLOYED)
def test_no_promise_is_broken_on_many_machines(scratch, name):
    play(scratch, DEPLOYED[name], "deployed.py")


@pytest.mark.parametrize("name", BANKS)
def test_no_promise_of_version_3_is_broken(scratch, name):
    play(scratch, BANKS[name], "banks.py")


def test_the_judges_pass_a_true_run_and_name_each_lie_planted_in_it(scratch):
    play(scratch, "--keep")
    run("plant-lies.py", scratch / "run")


def test_recover_keeps_what_it_says_and_nothing_is_paid_twice(scratch):
    run("disaster.py", "--out", scratch / "run", "--seed", os.environ.get("FAULTS_SEED", "1"))
