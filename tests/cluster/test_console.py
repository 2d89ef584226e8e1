"""The console shows what is so, in a real browser, whatever one seat says."""

import json
import re
import shutil
import subprocess
from urllib.error import HTTPError

import pytest

from harness import KEELHOLD, Shape, paused, wait_until
from harness.attacker import Attacker
from harness.console import Console, fetch, in_chromium
from harness.programs import BUILD

# No word of a replica's own reaches the page as text. The name of its variant does.
MARKUP = "<img src=x onerror=alert(1)>"
# What the attack `lie` adds to its figures, and the longest wait that a report can hold.
BOAST = 1_000_000
LONGEST_MS = 10_000
RFC_8032_SEED = bytes.fromhex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60")
RFC_8032_PUBLIC_KEY = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"


@pytest.fixture
def drill(new_cluster, scratch):
    (scratch / "images").mkdir()
    for variant in (BUILD / "images-drill").iterdir():
        (scratch / "images" / (MARKUP + variant.name)).symlink_to(variant)
    return new_cluster(drill=True, shape=Shape(gateways=100), images=scratch / "images")


def test_the_page_follows_the_cluster(drill):
    load = drill.start_load()
    with Console(drill) as console, in_chromium(console.url) as page:
        wait_until("all is well", lambda: page.text("#health") == "Serving")
        for card, seat in zip(page.texts(".seat"), drill.seats(), strict=True):
            assert seat["host"] in card and seat["variant"] in card and re.search(r"Next rebuild\s+in \d+", card)
        assert MARKUP in page.text("#seats") and not page.texts("main img")
        wait_until("the leader is named", lambda: "Leader" in page.texts(".seat")[drill.leader()])
        wait_until("both curves are drawn", lambda: page.texts("#rate .curve") and page.texts("#p99 .curve"))
        wait_until("the stages show", lambda: "lock sync" in page.text("#stages"))

        seat = drill.leader()
        host = drill.seat(seat)["host"]
        with paused(drill.seat_processes(*drill.followers()[:2])):
            drill.run("rebuild", "--seat", seat)
            wait_until("the rebuild shows", lambda: "an operator asked for it" in page.texts(".seat")[seat])
            wait_until("the stall shows", lambda: page.text("#health").startswith("Stalled for"))
            wait_until("the silence shows", lambda: page.text("#alarms").count("warden_silent") == 2)
        wait_until("the rebuild is marked", lambda: f"Seat {seat} is rebuilt" in page.text("#rate .mark.rebuild"))
        wait_until("the new leader is marked", lambda: page.texts("#rate .mark.leader"))
        assert host not in page.texts(".seat")[seat].split("Incarnation")[0]
        assert MARKUP in page.text("#events") and not page.texts("main img")

        wait_until("the page shows evidence",
                   lambda: drill.run("attack", "--seat", "leader", "equivocate", check=False)
                   and "Proved to have voted twice" in page.text("#alarms"), interval_s=2)
        assert page.texts("#rate .mark.evidence")

        assert all(url.startswith(console.url) for url in page.fetched())
        assert page.browser.get_log("browser") == []
        console.stop()
        wait_until("the page admits that it is old", lambda: page.text("#health") == "The console does not answer")
    load.finish()


def test_a_lying_replica_moves_no_figure(drill):
    load = drill.start_load()
    liar = drill.followers()[-1]
    with Console(drill) as console, Attacker(drill, "--seat", liar, "--persist", "lie") as attacker:
        def has_heard_the_lie():
            return console.metrics().get(f'keelhold_replica_executed_height{{seat="{liar}"}}', 0) > BOAST

        wait_until("the lie has reached the console", has_heard_the_lie)
        lying_since = console.state()["time"]

        def believable_state():
            state = console.state()
            point = state["points"][-1]
            has_figures = point["rate"] and (point["p99_ms"] or LONGEST_MS) < LONGEST_MS and state["leader"] is not None
            return state["time"] > lying_since and has_figures and has_heard_the_lie() and state

        state = wait_until("the console gives the honest seats' figures", believable_state)
        assert state["stalled_s"] < 3600 and state["epoch"] < BOAST and state["journal_size"] <= drill.position()
        # It may have come to lead, but only with the honest seats' consent.
        assert state["leader"] != liar or any(f"led by seat {liar}" in drill.log(seat) for seat in range(4) if seat != liar)

        attacker.wait_for("wrote in the log as its warden")
        wait_until("both forged lines are logged", lambda: drill.log(liar).count("all is well") >= 2)
        forged = [json.loads(line) for line in drill.log(liar).splitlines() if "all is well" in line]
        assert {line["process"] for line in forged} == {"replica", "door"}
    load.finish()


def test_it_only_reads_and_only_for_this_machine(cluster):
    with Console(cluster) as console:
        for status, path, request in [(405, "", {"method": "POST"}), (404, "../genesis", {}),
                                      (421, "metrics", {"headers": {"Host": "evil.example"}})]:
            with pytest.raises(HTTPError) as refusal:
                console.fetch(path, **request)
            assert refusal.value.code == status
        taken = cluster.run("console", "--listen", console.url.split("/")[2], check=False)
        assert taken.returncode != 0 and "--listen" in taken.stderr


def test_a_watcher_sees_all_and_can_ask_for_nothing(cluster, scratch):
    key = scratch / "watcher"
    key.write_bytes(RFC_8032_SEED)
    cluster.down()
    for seat in (0, 1, 2):
        config = cluster.dir / "wardens" / f"seat{seat}" / "warden.toml"
        config.write_text(config.read_text().replace('# watcher_key = ""', f'watcher_key = "{RFC_8032_PUBLIC_KEY}"'))
    cluster.up()
    with Console(cluster, "--key", key) as console:
        wait_until("only the wardens that know the key answer",
                   lambda: [seat["answers"] for seat in console.state()["seats"]] == [True, True, True, False])
        wait_until("the office's key reads a layout", lambda: cluster.seat(0)["layout"])
        shutil.copy(key, cluster.dir / "keys" / "console")
        seat = cluster.seat(0)
        assert seat["program_sha256"] and not any(one["layout"] for one in (seat, *seat["vaults"], *seat["doors"])), "C18"
        relinked = cluster.run("relink", "--seat", 0, check=False)
        assert relinked.returncode != 0 and "watcher" in relinked.stdout + relinked.stderr
        assert cluster.run("rebuild", "--seat", 0, check=False).returncode != 0
        assert "an operator asked" not in cluster.log(0)


def test_the_demo_has_a_console_and_ends_an_attack():
    with subprocess.Popen([KEELHOLD, "demo", "--seconds", "15", "--rate", "100"], stdout=subprocess.PIPE, text=True) as demo:
        url = next(found[0] for line in demo.stdout if (found := re.search(r"http://\S+/", line)))
        assert len(json.loads(fetch(url + "state.json"))["seats"]) == 4
        story = demo.stdout.read()
    assert demo.returncode == 0
    assert re.search(r"(?s)ATTACK.*OVER.*1500 of 1500 requests were answered", story), story
    assert re.search(r"the container seat\d-replica\d is destroyed, and made anew", story), story
    assert re.search(r"(?s)member_suspended.*balance 6000, net -4000 +equal to the ledger.*the nets add up to 0", story), story
    assert re.search(r"(?s)3 paid.*3 already_paid.*rejected as AC01.*GRACE HOPPER, returned(.*the statement adds up){3}", story), story
