"""`keelhold events` gives a member each of its events once, in order, from any cursor."""

import json
import subprocess
from collections import Counter

from harness import PATIENCE_S, wait_until
from harness.programs import KEELHOLD

FLAGS = ["--gateway", 1, "--timeout", PATIENCE_S]


def test_pages_words_and_bad_cursors(cluster):
    for debit, credit in (0, 1), (0, 2), (1, 2):
        cluster.transfer(debit, credit, 5)
    first = cluster.json("events", "--count", 1, *FLAGS)
    rest = cluster.json("events", "--after", first["next_after"], *FLAGS)
    assert [(one["position"], "id" in one) for one in first["events"] + rest["events"]] == [(0, False), (2, True)]
    assert cluster.json("events", "--after", rest["next_after"], *FLAGS) == {**rest, "events": []}
    [_, line] = cluster.run("events", *FLAGS).stdout.splitlines()
    assert line.startswith(rest["next_after"]) and "Settled: 5 from account 1 to account 2" in line
    for cursor, why in ("3", "does not have"), ("2-" + 16 * "0", "does not have"), ("x", "takes a cursor"):
        refused = cluster.run("events", "--after", cursor, *FLAGS, check=False)
        assert (refused.returncode, refused.stdout) == (1, "") and why in refused.stderr


def test_books_kept_from_a_follower_that_is_killed_equal_the_ledger(cluster):
    events = []

    def follow(is_enough):
        output = cluster.home / "events"
        after = events[-1]["cursor"] if events else "0"
        command = [KEELHOLD, "events", "--dir", cluster.dir, "--gateway", "1", "--follow", "--lines", "--after", after]

        def printed():
            return output.read_text().split("\n")[:-1]

        with output.open("w") as file, subprocess.Popen(command, stdout=file) as follower:
            try:
                wait_until("the follower has printed enough", lambda: is_enough(len(printed())))
            finally:
                follower.kill()
        events.extend(map(json.loads, printed()))

    load = cluster.start_load()
    for seat in range(4):
        cluster.wait_until_whole()
        cluster.replica(seat).kill()
        follow(lambda count: count >= 20)
    load.finish()
    whole = [json.loads(line) for line in cluster.run("events", "--lines", *FLAGS).stdout.splitlines()]
    follow(lambda count: len(events) + count >= len(whole))
    assert events == whole and [int(one["sequence"]) for one in events] == list(range(1, len(events) + 1))

    changes = Counter()
    for one in events:
        if one["status"] == "settled":
            changes[int(one["debit"])] -= int(one["amount"])
            changes[int(one["credit"])] += int(one["amount"])
    for account in range(1, cluster.shape.accounts, cluster.shape.institutions):
        assert cluster.json("balance", account, *FLAGS)["balance"] == cluster.shape.opening_balance + changes[account]
    cluster.verify()


def test_the_followers_of_bench_time_each_payment_between_members(cluster):
    rows = [f"{at_ms * 1000},0,transfer,0,{at_ms % 4 + 4},1" for at_ms in range(200)] + ["5000000,0,balance,0,0,0"]
    trace = "\n".join([cluster.shape.header(), *rows, ""])
    report = json.loads(cluster.run("bench", "--trace", "-", "--followers", 4, "--json", input=trace).stdout)
    assert report["followed"] == 150 and 0 < report["event_p99_ms"] <= report["event_max_ms"] < 5000
