"""The five promises under every fault at once. docs/promises.md describes it."""

import json
import os
import random
import re
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass, replace
from itertools import takewhile

import pytest

from harness import KEELHOLD, PATIENCE_S, Shape, check_records
from harness.attacker import record_thefts
from harness.rebuilds import SHORT_PERIOD, RebuildWatch
from harness.trace import mixed_rows
from storm.judge import Broken, judge
from storm.members import Members
from storm.nemesis import Nemesis

pytestmark = pytest.mark.any_version

HTTP_GATEWAYS, STOLEN_GATEWAYS = 2, 4
# No round starts this close to the end of the load.
LAST_ROUND_S = 25
CRASH = re.compile(r"invariant|killed by signal (?!9\b)")


@dataclass
class Traffic:
    shape: Shape
    rate: int
    seconds: int
    segment_bits: int


LIGHT = Traffic(Shape(gateways=100), 500, 240, segment_bits=8)
PEAK = Traffic(Shape(2_000_000, 6000, 40, 1_000_000), 30_000, 150, segment_bits=16)


def start_bench(cluster, traffic, chance):
    """Its length is fixed beforehand, and at peak Python could not write the trace fast enough."""
    if traffic is PEAK:
        flags = ["--rate", traffic.rate, "--seconds", traffic.seconds, "--gateways", traffic.shape.gateways]
    else:
        rows = takewhile(lambda row: row.at_us < traffic.seconds * 1e6, mixed_rows(traffic.shape, traffic.rate, chance))
        flags = ["--trace", cluster.home / "trace"]
        flags[1].write_text(traffic.shape.header() + "\n" + "".join(row.line() for row in rows))
    command = [KEELHOLD, "bench", "--dir", cluster.dir, "--record", cluster.home / "bench.record", "--json", *flags]
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)


def judge_twice(cluster, stolen):
    journal, records = cluster.home / "journal", sorted(cluster.home.glob("*.record"))
    cluster.run("audit", "--export", journal)
    cluster.down()
    check_records(journal, [*records, record_thefts(cluster, journal, stolen)], "--whole-journal")
    with ExitStack() as files:
        entries, *rows = (files.enter_context(file.open()) for file in (journal, *records))
        return judge(cluster.shape, entries, rows, stolen)


@pytest.mark.soak
@pytest.mark.parametrize("hostile", [False, True], ids=["crashes", "hostile"])
@pytest.mark.parametrize("replicas", [4, 7])
@pytest.mark.parametrize("traffic", [LIGHT, PEAK], ids=["light", "peak"])
def test_storm(network, new_cluster, new_gateway, request, traffic, replicas, hostile):
    chance = random.Random(request.node.name + os.environ.get("STORM_SEED", ""))
    stolen_from = traffic.shape.gateways + HTTP_GATEWAYS
    cluster = new_cluster(shape=replace(traffic.shape, gateways=stolen_from + STOLEN_GATEWAYS), replicas=replicas,
                          rebuild_period=SHORT_PERIOD, segment_bits=traffic.segment_bits,
                          **{"drill": True} if hostile else {})
    gateways = {number: new_gateway(cluster, "--gateway", number, "--timeout", 2)
                for number in range(traffic.shape.gateways, stolen_from)}
    bench = start_bench(cluster, traffic, chance)
    request.addfinalizer(bench.kill)
    last_round = time.monotonic() + traffic.seconds - LAST_ROUND_S
    cluster.wait_for_progress()
    with Members(cluster, gateways) as members:
        nemesis = Nemesis(cluster, members, chance, stolen_from if hostile else None)
        while time.monotonic() < last_round:
            nemesis.play_round()
        RebuildWatch(cluster).wait_for(range(replicas), times=1, parts=("replica",))
        report = json.loads(bench.communicate(timeout=2 * PATIENCE_S)[0])

    status = cluster.status()
    judged = judge_twice(cluster, range(stolen_from, cluster.shape.gateways) if hostile else ())
    print(json.dumps({"judged": judged, "faults": nemesis.counts, "members": members.counts, "bench": report,
                      "rebuilds": sum(seat["rebuilds"] for seat in status["seats"])}))
    assert report["unknown"] == 0, "the backlog did not drain"
    assert {proof["seat"] for proof in status["evidence"]} <= nemesis.ever_suspect
    honest = set(range(replicas)) - set(nemesis.suspects if hostile else ())
    assert not [line for seat in honest for line in cluster.log(seat).splitlines() if CRASH.search(line)]


TRUE_JOURNAL = "0,0,1,0,1,600,ok 1,0,2,0,1,600,insufficient_funds 2,1,1,1,0,5,ok"
TRUE_RECORD = """0,10,20,0,transfer,1,0,1,600,ok,0, 0,30,40,0,transfer,2,0,1,600,insufficient_funds,1,
    0,50,60,0,balance,0,0,0,0,ok,2,400 0,70,,1,transfer,1,1,0,5,unknown,, 0,90,95,0,statement,0,0,5,0,ok,3,2;0"""
LIES = {
    "right balance": ("ok,2,400", "ok,2,401"),
    "right statement": ("2;0", "2"),
    "right to read": ("60,0,balance", "60,1,balance"),
    "right verdict": ("600,insufficient_funds", "600,ok"),
    "real-time order": ("ok,2,400", "ok,0,1000"),
    "saved as told": ("1,0,2,0,1,600,insufficient_funds ", ""),
    "saved as sent": ("5,unknown", "6,unknown"),
    "no duplicate": ("2,1,1,1,0,5,ok", "2,1,1,1,0,5,ok 3,1,1,1,0,5,ok"),
    "no invented transfer": ("2,1,1,1,0,5,ok", "2,1,1,1,0,5,ok 3,1,2,1,0,5,ok"),
    "no id reused": ("0,90,95", "0,80,,1,transfer,1,1,0,5,unknown,, 0,90,95"),
    "one order": ("2,1,1,1,0,5,ok", "1,1,1,1,0,5,ok"),
}


@pytest.mark.parametrize("promise", LIES)
def test_the_second_judge_names_a_planted_lie(promise):
    judge(Shape(), TRUE_JOURNAL.split(), [TRUE_RECORD.split()], stolen=())
    journal, record = (text.replace(*LIES[promise]).split() for text in (TRUE_JOURNAL, TRUE_RECORD))
    with pytest.raises(Broken, match=promise):
        judge(Shape(), journal, [record], stolen=())
