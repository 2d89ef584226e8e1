#!/usr/bin/env python3
"""Loses seats for good under load, runs `keelhold recover` as docs/operator/recovery.md says, and judges what was kept.
With keelhold and keelhold-check on the PATH:  disaster.py --out DIR [--seed S] [--rounds N]     Exits with 1 if a promise was broken.

Each round has a cluster of its own. `recover` is killed several times before it may finish. The survivors are honest, so f+1 of
them must keep every saved transfer. A single one lags, so some are lost: the member retries their keys, as the guide says,
or else cancels those and pays under new keys while its programs go on retrying the old ones. Either way each must be paid exactly once.
"""
import argparse
import collections
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path
from types import SimpleNamespace

from careless import Episode, Order
from faults import Process

ACCOUNTS, GATEWAYS, INSTITUTIONS, BALANCE = 2000, 40, 4, 500_000
# Seats, survivors, and whether the member retries the keys that were lost.
SHAPES = [(4, 1, True), (4, 1, False), (7, 3, True), (4, 2, False), (4, 3, True), (7, 1, False), (7, 5, False)]
broken, counts = [], collections.Counter()


class Round:
    def __init__(self, out, seed, replicas, kept, retries):
        self.out, self.dir, self.chance, self.zero = out, out / "cluster", random.Random(seed), time.time()
        self.replicas, self.f, self.survivors = replicas, (replicas - 1) // 3, self.chance.sample(range(replicas), kept)
        self.member = SimpleNamespace(driver=self, seed=seed, counts=counts, institutions=INSTITUTIONS, ports=itertools.count(self.chance.randrange(20000, 30000)))
        self.episode, self.bench, self.retries = None, None, retries
        self.auditors_genesis = self.dir / "genesis"

    def now_us(self):
        return int((time.time() - self.zero) * 1e6)

    def broke(self, what, detail):
        if sum(w == what for w, _ in broken) < 5:
            broken.append((what, f"{self.out.name}, survivors {self.survivors} of {self.replicas}: {detail}"))

    def keelhold(self, verb, *words, check=True):
        done = subprocess.run(["keelhold", verb, "--dir", self.dir, *map(str, words)], capture_output=True, text=True)
        assert not (check and done.returncode), f"{verb}: {done.stdout[-400:]} {done.stderr[-400:]}"
        return done.stdout

    def journal(self):
        self.keelhold("audit", "--export", self.out / "journal")
        return [line.split(",") for line in (self.out / "journal").read_text().splitlines()]

    def start_callers(self):
        self.episode.over = False
        self.callers = [threading.Thread(target=self.episode.call, args=[f"{index}/{len(self.episode.orders)}"], daemon=True) for index in range(3)]
        for caller in self.callers:
            caller.start()

    def stop_callers(self):
        self.episode.over = True
        for caller in self.callers:
            caller.join()

    def strike(self):
        seats = json.loads(self.keelhold("status", "--json"))["seats"]
        supervisor = Process.of(int(Path(f"/proc/{seats[0]['warden_pid']}/stat").read_text().rpartition(")")[2].split()[1]))
        if len(self.survivors) == 1:
            for process in supervisor.family():
                if f"/hosts/seat{self.survivors[0]}-".encode() in command_of(process):
                    for one in process.family():
                        one.signal(signal.SIGSTOP)
            time.sleep(3)
        for number in signal.SIGSTOP, signal.SIGKILL:
            for process in supervisor.family():
                process.signal(number)
        self.stop_callers()
        self.episode.machines[0].kill()
        time.sleep(1)
        for seat in set(range(self.replicas)) - set(self.survivors):
            for disks in [*self.dir.glob(f"hosts/seat{seat}-*/disks"), *self.dir.glob(f"stores/seat{seat}")]:
                shutil.rmtree(disks)

    def recover(self):
        """Returns how many entries of the journal must have been kept."""
        flags = ["--trust-seat", str(self.survivors[0])] * (len(self.survivors) == 1)
        if "--accept-locks" in self.keelhold("recover", "--examine", "--json", *flags, check=False):
            assert len(self.survivors) < 2 * (self.replicas // 3) + 1, "2f+1 intact logs need no flag"
            flags += [word for seat in self.survivors for word in ("--accept-locks", str(seat))]
            counts["locks accepted"] += 1
        began = time.monotonic()
        found = json.loads(self.keelhold("recover", "--examine", "--json", *flags))
        took, old_genesis = time.monotonic() - began, (self.dir / "genesis").read_bytes()
        for tries in itertools.count(1):
            child = subprocess.Popen(["keelhold", "recover", "--dir", self.dir, "--json", *flags], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            try:
                said = child.communicate(timeout=took * 1.3 ** tries)[0]
                break
            except subprocess.TimeoutExpired:
                child.kill()
                child.wait()
                counts["recover killed"] += 1
        claims = lambda words: {claim for claim in ("Complete", "NOT known") if claim in words}
        examined, signed = " ".join(found["text"]), subprocess.check_output(["keelhold", "admin", "show", self.dir / "genesis"], text=True)
        if (self.dir / "genesis").read_bytes() == old_genesis or claims(signed) != claims(examined) or claims(said) - claims(examined):
            self.broke("recover changed its findings", f"{examined} / {said} / {signed}")
        if "Complete" in claims(examined) and len(self.survivors) <= 2 * self.f:
            self.broke("recover says Complete", examined)
        return float("inf") if len(self.survivors) > self.f else found["proved_entries"]

    def play(self):
        self.out.mkdir(parents=True)
        self.keelhold("up", "--detach", "--replicas", self.replicas, "--rebuild-period", "20s", "--segment-bits", 8, "--accounts", ACCOUNTS,
                      "--gateways", GATEWAYS + 2 * INSTITUTIONS, "--institutions", INSTITUTIONS, "--opening-balance", BALANCE)
        seconds = self.chance.randint(6, 14)
        self.bench = subprocess.Popen(["keelhold", "bench", "--dir", self.dir, "--record", self.out / "bench.record", "--rate", "300", "--seconds", str(seconds + 5),
                                       "--gateways", str(GATEWAYS)], stdout=open(self.out / "bench.log", "w"), stderr=subprocess.STDOUT)
        time.sleep(2)
        self.episode = episode = Episode(self.member, GATEWAYS)
        self.start_callers()
        time.sleep(seconds - 2)
        self.strike()
        self.bench.wait()
        kept = self.recover()
        self.keelhold("up", "--detach")

        # The member checks its statement before it restarts the gateway.
        paid = {entry[5] for entry in self.journal() if int(entry[1]) == GATEWAYS}
        missing = list({payment["amount"]: payment for _, payment, _, _ in episode.finals if payment["amount"] not in paid}.values())
        counts["answered payments that were lost"] += len(missing)
        episode.finals = [final for final in episode.finals if int(final[2]["position"]) < kept]
        for order in episode.orders:
            order.told = [(payment, told) for payment, told in order.told if int(told.get("position", 1 << 64)) < kept and "position" in told]
        shutil.copy(self.dir / "genesis", (machine := episode.machines[0]).home)
        machine.start()
        deadline = time.monotonic() + 90

        def repeat(order, until=lambda order: order.is_final):
            order.is_final = False
            while episode.post(machine, order) or not until(order):
                if time.monotonic() > deadline:
                    return self.broke("unanswered", f"{order.key} after the recovery: {order.told[-1:]}, {machine.ask('/v1/health')}")
                time.sleep(0.01)

        owed = [order for order in episode.orders if any(payment in missing for payment in order.payments)]
        if not self.retries:
            for order in owed:
                order.is_replaced = True
                while not episode.cancel(machine, order):
                    assert time.monotonic() < deadline, f"key {order.key} cannot be cancelled"
                    time.sleep(0.01)
            owed = [Order(f"again{payment['amount']}", [payment], 0) for payment in missing]
        self.start_callers()
        for order in owed + [episode.new_order(self.chance)]:
            repeat(order)
        time.sleep(4)
        self.stop_callers()
        machine.kill()
        self.judge(kept)

    def judge(self, kept):
        rows = self.episode.judge([entry for entry in self.journal() if int(entry[1]) == GATEWAYS])
        header, *lines = (self.out / "bench.record").read_text().splitlines()
        http = [(row[0], row[0], "" if row[1] is None else row[1], *row[2:]) for row in rows]
        bench = []
        for row in (line.split(",") for line in lines):
            if not row[10] or int(row[10]) < kept:
                bench.append(row)
            elif row[4] == "transfer":
                bench.append([*row[:2], "", *row[3:9], "unknown", "", ""])
        header = header.replace(f"gateways={GATEWAYS} ", f"gateways={GATEWAYS + 1} ")
        for name, record in dict(bench=bench, http=http).items():
            (self.out / name).write_text(header + "\n" + "".join(",".join(map(str, row)) + "\n" for row in record))
        done = subprocess.run(["keelhold-check", "--whole-journal", "--journal", "journal", "bench", "http"], cwd=self.out, capture_output=True, text=True)
        counts["rows"] += len(bench) + len(http)
        if done.returncode:
            self.broke("wrong answer", done.stdout + done.stderr)

    def end(self):
        for child in self.bench, self.episode and self.episode.machines[0].child:
            child and child.kill()
        if self.episode:
            self.episode.over = True
        self.keelhold("down", check=False)


def command_of(process):
    try:
        return Path(f"/proc/{process.pid}/cmdline").read_bytes()
    except OSError:
        return b""


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seed", default="1")
    parser.add_argument("--rounds", type=int, default=len(SHAPES))
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    threading.excepthook = lambda failure: broken.append(("the driver", "".join(traceback.format_exception(failure.exc_value))[-600:]))
    for index, shape in zip(range(args.rounds), itertools.cycle(SHAPES)):
        one, before = Round(args.out.resolve() / f"round{index}", f"{args.seed}/{index}", *shape), len(broken)
        try:
            one.play()
        except AssertionError as failure:
            one.broke("a command failed", failure)
        finally:
            one.end()
        if len(broken) == before:
            shutil.rmtree(one.out)
    print(json.dumps({"broken": broken, "faults": counts, "command": sys.argv[1:]}))
    sys.exit(bool(broken))
