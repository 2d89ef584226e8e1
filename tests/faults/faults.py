#!/usr/bin/env python3
"""Plays random faults against real processes under load, and judges every answer and the cluster's recovery.
Run as root, with keelhold, keelhold-check, nft, node, openssl and cc on the PATH:  faults.py --out DIR [--seed S] [--help for more]

It runs in a network namespace of its own, and starts each warden and agent itself, as systemd would. A preloaded
shim makes every host dial from its own address, so partitions are tight. Beside `keelhold bench`, threads pay and read
through HTTP gateways that are killed, paused and cut off too, and a careless member (careless.py) misuses further ones.
Each HTTP gateway's member follows its feed (follower.py). Later members hold, capture, return and pay payrolls, under operators' orders (clearing.py).
Only f seats at a time lose data or lie; any number may stop, or get old replica disks.
DIR keeps the logs, faults.log and result.json. The exit status is 1 if any promise was broken. A seed fixes the draws, not the timing.

    faults.py --out r1                                       # 4 seats, 500 requests a second, 5 minutes
    faults.py --out r2 --replicas 7 --period 30 --hostile persist      # or roam, or doors; --doors 0; --long 0.7
    faults.py --out r3 --period 960                          # no scheduled rebuild hides a process that is stuck
    faults.py --out r4 --power-cuts --faults crash,crash_seat,gateway,fill,stall,fail
    faults.py --out r5 --faults swap,replace_warden,kill,crash
    faults.py --out r6 --rate 30000 --gateways 6000 --accounts 2000000 --period 40 --segment-bits 16 --long 0    # 12 cores, 8 GB of disk
    faults.py --out r7 --faults strangers,headers,relay,payroll --hold 12 --long 0     # none of these excuses a long wait
    faults.py --out r8 --hostile persist --leaders --kinds censor,equivocate --faults rebuild --hold 15 --long 0
    faults.py --out r9 --hostile persist --power-cuts --faults roll_back,roll_back,blackout,one_witness,witnesses --long 0
    faults.py --out r10 --twins 2 --faults gateway,empty_gateway,kill,cut_seat      # each retry goes to either of two gateways
    faults.py --out r11 --rate 3000 --period 960 --power-cuts --faults reused_logs --long 0
    faults.py --out r12 --routed 1 --twins 2                 # under version 3, with offers, envelopes and keys' limits
    faults.py --out r13 --replicas 8 --sites 4 --hostile persist --faults lose_site --hold 12 --long 0     # needs `make spare-seats`

tests/cluster/test_faults.py has the runs of `make soak`, and docs/promises.md the promises.
"""
import argparse
import collections
import fcntl
import http.client
import json
import os
import random
import re
import shlex
import shutil
import signal
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from careless import CarelessMember, cache_files, flip_bits
from clearing import ClearingHouse
from follower import Follower
from strangers import listening_addresses, relaying, send_endless_header, send_mangled_requests

SHIM = r"""
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static struct sockaddr_in source = {.sin_family = AF_INET};
__attribute__((constructor)) static void start(void) {
  if (getenv("FAULT_SOURCE")) inet_aton(getenv("FAULT_SOURCE"), &source.sin_addr);
}
int connect(int fd, const struct sockaddr* to, socklen_t size) {
  int on = 1;
  if (source.sin_addr.s_addr && to->sa_family == AF_INET &&
      !setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on))
    bind(fd, (struct sockaddr*)&source, sizeof source);
  return syscall(SYS_connect, fd, to, size);
}
"""
TICKS = os.sysconf("SC_CLK_TCK")
LASTING_ALARMS = {"repeated_crashes", "forbidden_address", "connection_flood"}
HANDOVER_STEPS = ["starting incarnation \\d+:", "fetches checkpoint", "installed checkpoint", "handing over", "handing over",
                  "handing over", "begins after block", "fills the seat", "wiping incarnation", "starting a copy",
                  "wiping the old copy", "of door \\d+: ", "has replaced"]
# Each needs a whole cluster. All but the first are played only if --faults names them.
LOSSES = ["spoil", "swap", "roll_back", "blackout", "reused_logs", "replace_warden", "damage_warden", "old_warden", "culprit"]
ON_SUSPECTS = [*LOSSES, "relay", "leased_strangers"]
HITS_NO_SEAT = ["gateway", "empty_gateway", "damage_keys", "rebuild", "strangers", "headers", "payroll", "one_witness", "loss"]
MOST_MEGABYTES = {"replica": 1500, "gateway": 1024, "console": 1024}  # as the runbook and the systemd units have it
HERE = Path(__file__).resolve().parent
TWIN_PORTS = 20  # between the gateways that run under one number
SURGE_S, SURGE_CLEARS_S = range(20, 30), 50  # --surge is the rate then; a wait counts from when the backlog should have cleared
CLOCK_SLACK_US = 100_000  # between bench's clock and ours, for a judge that takes one record


def arguments(p):
    p.add_argument("--out", type=Path, required=True)
    p.add_argument("--seed", default="1")
    for name, value in dict(replicas=4, doors=1, period=20, accounts=2000, gateways=200, institutions=40, rate=500,
                            seconds=300, calm=70, http=3, members=3, patience=150, linger=0, largest_batch=1000,
                            careless=1, clearing=1, routed=0, payroll=40, hold=0, longest_wait=10, twins=1, surge=0, sites=3).items():
        p.add_argument("--" + name.replace("_", "-"), type=int, default=value)
    p.add_argument("--segment-bits", type=int, default=10)
    p.add_argument("--up", default="", help="more flags for `keelhold up`")
    p.add_argument("--hostile", choices=["no", "persist", "roam", "doors"], default="no")
    # Lets attacks that need the lead act at once. Off, so that runs also cover hostile followers; turn it on with such
    # attacks. No gain was measured. See journal/bugs/s1-a-two-faced-leader-stops-all-payments.md.
    p.add_argument("--leaders", action="store_true", help="the hostile seats are the leader's and the next ones")
    p.add_argument("--kinds", help="the attacks to draw from, joined by commas")
    p.add_argument("--faults", help="the faults to draw from, joined by commas")
    p.add_argument("--long", type=float, default=0.06, help="the share of faults that outlast a lease")
    # Finds what was never synced, which a kill cannot. Off, because it needs root and loop devices; turn it on where there
    # are. No gain was measured. See journal/bugs/w14-a-power-cut-after-recover.md for such a bug.
    p.add_argument("--power-cuts", action="store_true", help="give each host a file system of its own, which loses all unsynced writes when the host goes down")
    p.add_argument("--trace-command", help="prints a trace, in place of bench's own workload")
    p.add_argument("--judge", default=HERE / "second-judge.py", help="one more checker, called with one merged record and the journal")
    # Allows a second look at a good run. Off, because it takes disk space; turn it on to judge the records again. No gain
    # was measured, and no journal entry is about it.
    p.add_argument("--keep", action="store_true", help="keep the records and the cluster after a good run too")
    return p.parse_args()


def read(path):
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def in_parallel(job, items):
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(job, items))


class Process(collections.namedtuple("Process", "pid start")):
    """A pid with its start time, so that no signal reaches a stranger who inherited the number."""

    @staticmethod
    def of(pid):
        fields = read(f"/proc/{pid}/stat").rpartition(")")[2].split()
        return Process(pid, int(fields[19])) if fields and fields[0] not in "ZX" else None

    def family(self):
        found = [self]
        with suppress(OSError):
            for task in os.listdir(f"/proc/{self.pid}/task"):
                for pid in read(f"/proc/{self.pid}/task/{task}/children").split():
                    found += child.family() if (child := Process.of(int(pid))) else []
        return found

    def role(self):
        return {"keelhold-replic": "replica", "keelhold-vault": "vault", "keelhold-door": "door",
                "keelhold": "daemon", "keelhold-gatewa": "daemon"}.get(read(f"/proc/{self.pid}/comm").strip())

    def age(self):
        return time.clock_gettime(time.CLOCK_BOOTTIME) - self.start / TICKS

    def signal(self, number):
        if Process.of(self.pid) == self:
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)


class Unit:
    """A warden, an agent, the console or an HTTP gateway. It is started again when it ends, unless it is held down."""

    def __init__(self, name, kind, seat, address, command, log):
        self.name, self.kind, self.seat, self.address, self.command, self.log = name, kind, seat, address, command, log
        self.child = self.process = None
        self.held, self.killed, self.not_before = 0, False, 0
        self.home = self.image = self.stalled = None
        self.may_exit_until = 0

    def beside_config(self, name):
        return Path(self.command[-1]).with_name(name)

    def move_to_own_file_system(self, home):
        self.home, self.image = home, run.out / f"{self.name}.ext4"
        subprocess.run(["mkfs.ext4", "-qF", "-J", "size=8", "-N", "20000", "-d", home, self.image, "3G" if args.gateways > 1000 else "512M"], check=True, stdout=subprocess.DEVNULL)
        self.mount()

    def mount(self):
        for _ in range(100):  # a sandbox that is being set up may still hold the dead file system
            if not subprocess.run(["mount", "-o", "loop,discard,commit=300,noauto_da_alloc", self.image, self.home], capture_output=True).returncode:
                with suppress(OSError):
                    return (self.home / "lost+found" / "filler").write_text("")
                subprocess.run(["umount", "-l", self.home])
            time.sleep(0.1)
        sys.exit(f"cannot mount {self.image}")

    def cut_power(self):
        with suppress(OSError):  # it may have failed already
            directory = os.open(self.home, os.O_RDONLY)
            fcntl.ioctl(directory, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing the log
            os.close(directory)

    def stall_disk(self):
        if self.stalled is None:
            self.stalled = os.open(self.home, os.O_RDONLY)
            with suppress(OSError):
                fcntl.ioctl(self.stalled, 0xC0045877, 0)  # FIFREEZE

    def free_disk(self):
        if (directory := self.stalled) is not None:
            self.stalled = None
            with suppress(OSError):
                fcntl.ioctl(directory, 0xC0045878, 0)  # FITHAW
            os.close(directory)

    def fill_disk(self):
        with suppress(OSError), open(self.home / "lost+found" / "filler", "ab") as filler:
            for size in 1 << 28, 1 << 24, 1 << 20, 1 << 16, 1 << 12:
                with suppress(OSError):
                    for _ in range(64):
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, size)

    def unfill_disk(self):
        self.free_disk()
        with suppress(OSError), open(self.home / "lost+found" / "filler", "wb") as filler:
            os.fsync(filler.fileno())
        self.may_exit_until = time.monotonic() + 5

    def remount(self):
        subprocess.run(["umount", "-l", self.home], check=True)
        self.mount()

    def tend(self):
        if self.child and self.child.poll() is not None:
            if not self.killed and (time.monotonic() > self.may_exit_until or self.child.returncode not in (1, -9)):
                run.note_exit(self)
            self.child, self.process, self.not_before = None, None, time.monotonic() + 0.3
        if not self.child and not self.held and time.monotonic() > self.not_before:
            with open(self.log, "a") as log:
                self.child = subprocess.Popen(self.command, stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True, env={
                    "PATH": os.environ["PATH"], "LD_PRELOAD": str(run.out / "shim.so"), "FAULT_SOURCE": self.address,
                    **{k: v for k, v in os.environ.items() if k in ("TMPDIR", "KEELHOLD_DEBUG")}})
            self.process, self.killed = Process.of(self.child.pid), False

    def family(self):
        process = self.process
        return process.family() if process else []


class Member(threading.Thread):
    """Pays and reads through one HTTP gateway, as docs/developer/README.md says, and records it all."""

    def __init__(self, number, port, index):
        super().__init__(daemon=True)
        self.number, self.port, self.name = number, port, f"{number}-{index}"
        self.tls = run.tls_at.get(port)
        self.chance = random.Random(f"{args.seed}/{self.name}")
        self.rows, self.lines, self.paid, self.counts = [], [], [], collections.Counter()
        self.waiting_since = None

    def ask(self, path, key=None, body=None, seen=None):
        """Repeats until the answer is final. Returns when it was first sent, when it was answered, and the answer."""
        self.asking = path
        first = self.waiting_since = run.now_us()
        headers = {"Keelhold-Gateway": str(self.number)} | ({"Idempotency-Key": key, "Content-Type": "application/json"} if key else {})
        headers |= {"Authorization": f"Bearer {run.token}"} if self.tls else {}
        while not run.abandoned:
            sent = run.now_us()
            timeout = self.chance.choice([0.01, 5, 5, 5, 5, 5, 5, 5])
            port = self.port + TWIN_PORTS * random.randrange(args.twins)
            connection = (http.client.HTTPSConnection("127.0.0.1", port, timeout=timeout, context=self.tls) if self.tls
                          else http.client.HTTPConnection("127.0.0.1", port, timeout=timeout))
            try:
                connection.request("POST" if key else "GET", path, json.dumps(body) if key else None, headers)
                reply = connection.getresponse()
                code, text = reply.status, reply.read().decode()
            except (OSError, http.client.HTTPException):
                code, text = 0, ""
            finally:
                connection.close()
            self.counts[f"http {code}"] += 1
            if code == 200:
                self.waiting_since = None
                return first if key else sent, run.now_us(), text if path.endswith("receipt") else json.loads(text)
            if code not in (0, 202, 503):
                run.broke("http", f"gateway {self.number} {path} {key}: {code} {text[:300]}")
                time.sleep(1)
                if code not in (202, 503):
                    break
            if code == 202 and seen is not None:
                seen.append(json.loads(text))
            time.sleep(0.05 + self.chance.random() / 5)
        raise TimeoutError

    def own(self):
        return self.number % args.institutions + args.institutions * self.chance.randrange(4)

    def verdict(self, op, sent, done, payment, said):
        if said["status"] not in ("settled", "declined") or any(said[k] != payment[k] for k in payment):
            return run.broke("http", f"gateway {self.number} was asked {payment} and said {said}")
        self.rows.append((sent, done, self.number, op, said["id"], payment["debit"], payment["credit"], payment["amount"],
                          said.get("reason", "ok"), said["position"], ""))

    def post(self, op, key, payments):
        seen, batch = [], len(payments) > 1
        sent, done, said = self.ask("/v1/batches" if batch else "/v1/transfers", key, {"transfers": payments} if batch else payments[0], seen)
        verdicts = said["transfers"] if batch else [said]
        for payment, verdict in zip(payments, verdicts, strict=True):
            self.verdict(op, sent, done, payment, verdict)
        # Until its verdict, a transfer has an id that is made of its key.
        early = {tuple((told["id"], told["status"]) for told in (earlier["transfers"] if batch else [earlier])) for earlier in seen}
        for told in early:
            if len(early) > 1 or any(status != "unknown" for _, status in told) or any(
                    self.ask(f"/v1/transfers/{told[index][0]}")[2] != verdicts[index] for index in {0, len(told) - 1}):
                run.broke("http", f"key {key} was told {told[:3]} and then {verdicts[:3]}")
        positions = [int(v.get("position", -1)) for v in verdicts]
        if positions != sorted(positions):
            run.broke("batch order", f"key {key}: {positions[:20]}")
        return verdicts

    def pay(self):
        c, key = self.chance, f"k{self.name}-{len(self.paid)}"
        payments = [{"debit": str(self.own() + (c.random() < 0.02)), "credit": str(c.randrange(4 * args.institutions)),
                     "amount": str(c.choice([c.randrange(1, 3000)] * 12 + [400_000, 2**62])), "reference": f"r{c.getrandbits(48):x}"}
                    for _ in range(c.choice([1] * 60 + [2, 5, 17, 40] * 3 + [args.largest_batch] * (c.random() < 0.2)))]
        self.paid.append((key, payments, self.post("transfer", key, payments)))

    def earlier(self):
        return self.chance.choice(self.paid[-3:] if self.chance.random() < 0.3 else self.paid)

    def replay(self):
        key, payments, verdicts = self.earlier()
        if self.post("resend", key, payments) != verdicts:
            run.broke("http", f"key {key} got another answer the second time")

    def look_up(self):
        payment, verdict = self.chance.choice(list(zip(*self.earlier()[1:])))
        sent, done, said = self.ask(f"/v1/transfers/{verdict['id']}")
        self.verdict("resend", sent, done, payment, said)
        if said != verdict:
            run.broke("http", f"look-up said {said} of {verdict}")

    def receipt(self):
        verdict = self.chance.choice(self.earlier()[2])
        file, genesis = run.out / f"receipt-{self.name}", run.auditors_genesis
        file.write_text(self.ask(f"/v1/transfers/{verdict['id']}/receipt")[2])
        done = subprocess.run(["keelhold", "receipt", "verify", "--genesis", genesis, "--json", file], capture_output=True, text=True)
        if done.returncode and "expire" in done.stdout + done.stderr:
            self.counts["receipts expired on arrival"] += 1
            return
        said = json.loads(done.stdout) if not done.returncode else {}
        wanted = {k: v for k, v in verdict.items() if k not in ("status", "reason")} | {"outcome": verdict.get("reason", "ok"), "gateway": str(self.number)}
        if any(str(said.get(k)) != v for k, v in wanted.items()):
            run.broke("receipt", f"{done.stdout} {done.stderr} for {verdict}")

    def balance(self):
        account = self.own()
        sent, done, said = self.ask(f"/v1/accounts/{account}/balance")
        self.rows.append((sent, done, self.number, "balance", 0, account, 0, 0, "ok", said["position"], said["balance"]))

    def statement(self):
        account, limit = self.own(), self.chance.choice([1, 3, 20, 200])
        pages, lines, cursor = [], [], ""
        for _ in range(self.chance.choice([1, 1, 4])):
            sent, done, said = page = self.ask(f"/v1/accounts/{account}/statement?limit={limit}{cursor}")
            self.rows.append((sent, done, self.number, "balance", 0, account, 0, 0, "ok", said["position"], said["balance"]))
            pages.append(page)
            lines += said["transfers"]
            if "next_cursor" not in said:
                break
            cursor = "&cursor=" + said["next_cursor"]
        asked = len(lines) + ("next_cursor" not in said)  # the last page says that there is no more
        self.rows.append((*pages[0][:2], self.number, "statement", 0, account, asked, 0, "ok", pages[0][2]["position"], ";".join(l["position"] for l in lines)))
        for line in lines:
            is_payer = (int(line["debit"]) - self.number) % args.institutions == 0
            # Invented history is in format 1, which hides nothing.
            if ("id" in line) != is_payer and (is_payer or "--history" not in args.up):
                run.broke("the payer, and nobody else, sees a payment's id", f"gateway {self.number}: {line}")
        self.lines += [",".join(str(l.get(k, "")) for k in ("position", "gateway", "id", "debit", "credit", "amount")) + ",ok" for l in lines[:3] + lines[-3:]]

    def run(self):
        acts = [self.pay] * 10 + [self.replay, self.look_up, self.balance, self.statement] * 2
        while not run.ending:
            act = self.pay if not self.paid else self.receipt if self.chance.random() < 0.01 else self.chance.choice(acts)
            with suppress(TimeoutError):
                act()
                self.counts[act.__name__] += 1
            time.sleep(self.chance.random() * 0.2)


class PayrollFile(Member):
    """Pays one batch of the largest size, and asks about it again at the same time as the payroll's other files."""

    def __init__(self, number, port, index, turn, all_paid):
        super().__init__(number, port, index)
        self.turn, self.all_paid = turn, all_paid

    def run(self):
        key = f"payroll{self.name}"
        payments = [{"debit": str(self.own()), "credit": str(self.chance.randrange(4 * args.institutions)), "amount": "1", "reference": f"r{line}"}
                    for line in range(args.largest_batch)]
        with suppress(TimeoutError):
            with self.turn:
                self.paid.append((key, payments, self.post("transfer", key, payments)))
            self.all_paid.wait()
            time.sleep(self.chance.random() * 3)
            self.replay()
            self.counts["payroll files retried"] += 1


class Retrier(Member):
    """Makes a few payments, and then only repeats them, so that it never waits for a new one."""

    def run(self):
        while not run.ending:
            with suppress(TimeoutError):
                self.pay() if len(self.paid) < 20 else self.replay()
            time.sleep(0.05)


class Run:
    House = ClearingHouse

    def __init__(self):
        self.out, self.dir = args.out.resolve(), args.out.resolve() / "cluster"
        self.chance = random.Random(args.seed)
        self.seats = range(args.replicas)
        self.f = max(f for f in self.seats if 3 * f < args.replicas and (args.replicas - 3 * f) % 2)  # as `up` chooses it
        self.borne = (args.replicas - self.f - 1) // 2  # f+k: how many seats may be down or hostile
        self.lease = args.period + min(max(args.period / 4, 15), 1200 - args.period)
        self.broken, self.counts, self.exits, self.peaks = [], collections.Counter(), [], {}
        self.units, self.members, self.hostile, self.ever_hostile, self.suspects, self.outages = [], [], [], [], [], []
        self.followers, self.house = [], None
        self.ending = self.abandoned = self.over = False
        self.playing, self.careless, self.tls_at, self.token = True, None, {}, os.urandom(32).hex()
        self.restarted = set()  # the seats in which a witness has stopped since the cluster was last whole
        self.unwell, self.excuses = set(), []  # the seats hit since the cluster was last whole; when those were more than f
        # The careless member needs two numbers for each institution. The last ones are left to `audit`.
        self.gateways = args.gateways + args.http + 3 * args.institutions * bool(args.careless)
        self.lock, self.decks, self.attackers, self.silences = threading.Lock(), {}, [], []
        self.zero, self.frozen, self.thawed, self.longest_heal = time.time(), 0, 0, 0

    def now_us(self):
        return int((time.time() - self.zero) * 1e6)

    def say(self, *words):
        with open(self.out / "faults.log", "a") as log:
            print(time.strftime("%T", time.gmtime()) + f"{time.time() % 1:.3f}"[1:], f"{time.time() - self.zero:7.2f}", *words, file=log)

    def broke(self, what, detail):
        if sum(w == what for w, _ in self.broken) < 5:
            self.broken.append((what, detail := str(detail)[:3000]))
            self.say("BROKEN", what, detail)

    def note_exit(self, unit):
        self.exits.append(f"{unit.name} {unit.child.returncode}")
        self.broke("ended by itself", f"{unit.name} with {unit.child.returncode}")

    def keelhold(self, verb, *words, **options):
        return subprocess.run(["keelhold", verb, "--dir", self.dir, *map(str, words)], capture_output=True, text=True, **options)

    def status(self):
        with suppress(ValueError, subprocess.TimeoutExpired):
            return json.loads(self.keelhold("status", "--json", timeout=30).stdout)
        return {}

    # ---- Starting and watching

    def settings(self, one_machine):
        file = self.dir / "cluster.toml"
        file.write_text(re.sub(r"one_machine = \w+", f"one_machine = {one_machine}", file.read_text()))

    def keep_store_at_home(self, file, seat, kind):
        """Each vault host gets a store of its own, so that its power cut reaches the store."""
        text = re.sub(r"(?m)^shared_store = .*\n", "", file.read_text())
        file.write_text(re.sub(r"(?m)^store = .*", 'store = "store"', text))
        if kind == "vault" and (shared := self.dir / "stores" / f"seat{seat}").exists():
            shared.rename(file.parent / "store")

    def found(self):
        made = self.keelhold("up", "--detach", "--replicas", args.replicas, "--doors", args.doors, "--rebuild-period", f"{args.period}s",
                             "--accounts", args.accounts, "--gateways", self.gateways, "--institutions", args.institutions,
                             "--opening-balance", 500_000, "--segment-bits", args.segment_bits, *shlex.split(args.up),
                             *["--drill"] * (args.hostile != "no"))
        self.keelhold("down")
        if made.returncode:
            sys.exit(made.stderr)
        self.settings(one_machine="false")  # so that `status` asks the wardens, and looks for no supervisor
        for file in sorted([*self.dir.glob("wardens/*/warden.toml"), *self.dir.glob("hosts/*/agent.toml")]):
            unit = self.add_daemon(file)
            if args.power_cuts:
                self.keep_store_at_home(file, unit.seat, unit.kind)
                unit.move_to_own_file_system(file.parent)

    def add_daemon(self, file):
        seat, kind = re.match(r"seat(\d+)-?([a-z]*)", file.parent.name).groups()
        self.units.append(Unit(file.parent.name, kind or "warden", int(seat), re.search(r'^listen = "([\d.]+)', read(file), re.M)[1],
                               ["keelhold", file.stem, "--config", str(file)], self.out / f"seat{seat}.log"))
        return self.units[-1]

    def start(self):
        self.out.mkdir(parents=True)
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-xc", "-o", self.out / "shim.so", "-"], input=SHIM, text=True, check=True)
        self.found()
        for i in range(args.http):
            self.add_gateways(number := args.gateways + i, port := 8470 + i)
            self.members += [Member(number, port, k) for k in range(args.members)] + [Retrier(number, port, "retries")] * bool(args.surge)
            self.followers += [Follower(self, Member(number, port, "feed"), number % args.institutions)] * ("--history" not in args.up)
        self.units.append(Unit("console", "console", None, "127.0.1.100", ["keelhold", "console", "--dir", str(self.dir), "--listen", "127.0.0.1:8469"],
                               self.out / "console.log"))
        for job in self.supervise, self.watch:
            threading.Thread(target=job, daemon=True).start()
        time.sleep(3)
        if not self.wait_until_whole():
            return False
        if args.clearing:
            self.house = self.House(self, args.seed, args.institutions, self.serve_new_member, bool(args.routed))
        self.zero = int(time.time()) + 20 + args.gateways * (self.f - 1) // 400  # time for bench to connect to f+1 seats
        load = ["--rate", args.rate, "--seconds", args.seconds, "--gateways", args.gateways]
        load += ["--surge-rate", args.surge, "--surge-from", SURGE_S.start, "--surge-seconds", len(SURGE_S)] * bool(args.surge)
        self.trace = args.trace_command and subprocess.Popen(shlex.split(args.trace_command), stdout=subprocess.PIPE)
        self.bench = subprocess.Popen(
            list(map(str, ["keelhold", "bench", "--dir", self.dir, "--record", self.out / "bench.record", "--json", "--start-at", self.zero,
                           *(["--trace", "-"] if self.trace else load)])),
            stdin=self.trace.stdout if self.trace else subprocess.DEVNULL, stdout=open(self.out / "bench.json", "w"), stderr=open(self.out / "bench.log", "w"))
        time.sleep(self.zero + 2 - time.time())
        for member in self.members + self.followers:
            member.start()
        if args.careless:
            self.careless = CarelessMember(self, args.seed, args.gateways + args.http, args.institutions)
            self.careless.start()
        if self.house:
            self.house.start()
        return True

    def add_gateways(self, number, first_port, *flags):
        for twin in range(args.twins):
            port = first_port + TWIN_PORTS * twin
            (home := self.out / f"gateway{number}{'+' * twin}").mkdir()
            for name in "genesis", "cluster.toml", "keys", "envelope-keys":
                (home / name).symlink_to(self.dir / name)
            unit = Unit(home.name, "gateway", None, f"127.0.1.{port - 8469}", ["keelhold", "gateway", "--dir", str(home),
                        "--gateway", str(number), "--timeout", "2", "--listen", f"127.0.0.1:{port}", *flags], self.out / "gateways.log")
            if first_port == 8471:
                unit.command += self.use_tls(port)
            if args.power_cuts:
                unit.move_to_own_file_system(home)
            self.units.append(unit)

    def serve_new_member(self, book, home):
        self.add_gateways(book, port := 8470 + args.http + book - self.gateways, "--key", str(home / "key"))
        return lambda index: Member(book, port, index)

    def use_tls(self, port):
        certificate, key, token = (str(self.out / name) for name in ("tls.pem", "tls.key", "token"))
        Path(token).write_text(self.token)
        if not self.tls_at:
            subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", key, "-out", certificate,
                            "-subj", "/CN=gateway", "-addext", "subjectAltName=IP:127.0.0.1"], check=True, capture_output=True)
        self.tls_at[port] = ssl.create_default_context(cafile=certificate)
        return ["--tls-cert", certificate, "--tls-key", key, "--token-file", token]

    def supervise(self):
        while not self.over:
            with self.lock:
                for unit in self.units:
                    unit.tend()
            time.sleep(0.05)

    def watch(self):
        """Ages, memory and descriptors, by what the kernel says."""
        while not self.over:
            largest = {}
            for unit in self.units:
                for process in unit.family():
                    if not (role := process.role()) or (role == "daemon" and process != unit.process):
                        continue
                    with suppress(OSError, IndexError):
                        sizes = int(read(f"/proc/{process.pid}/statm").split()[1]) // 256, len(os.listdir(f"/proc/{process.pid}/fd"))
                        name = role if role != "daemon" else unit.kind if unit.kind in ("warden", "gateway", "console") else "agent"
                        if sizes[0] > MOST_MEGABYTES.get(name, sizes[0]) and unit.seat not in self.ever_hostile and args.hostile != "roam":
                            self.broke("memory", f"{name} on {unit.name}: {sizes[0]} MB")
                        largest[name] = tuple(map(max, zip(sizes, largest.get(name, sizes))))
                    # A process gets its lease after it starts. With agent and watchdog both stopped, nothing can kill it.
                    if role != "daemon" and not self.frozen and time.monotonic() > self.thawed + 3:
                        self.peaks["oldest " + role] = max(self.peaks.get("oldest " + role, 0), round(process.age(), 1))
                        if process.age() > self.lease + 33 and Process.of(process.pid) == process:
                            self.broke("outlived its lease", f"{role} {process.pid} on {unit.name}: {process.age():.0f} s")
            with open(self.out / "sizes.log", "a") as log:
                print(int(time.time() - self.zero), json.dumps(largest), file=log)
            for name, sizes in largest.items():
                self.peaks[name + " MB, files"] = tuple(map(max, zip(sizes, self.peaks.get(name + " MB, files", sizes))))
            time.sleep(2)

    def ailments(self, status, before):
        found = [] if len(status.get("seats", [])) == args.replicas else ["no status"]
        for seat in status.get("seats", []):
            n = seat["seat"]
            if n in self.hostile:
                continue
            found += [f"seat {n}: {alarm['name']} ({alarm['detail']})" for alarm in seat.get("alarms", []) if not any(name in str(alarm) for name in LASTING_ALARMS)]
            if not (seat.get("voting") and seat.get("history_complete") and (seat.get("doors_serving") or 0) >= args.doors):
                found.append(f"seat {n}: voting {seat.get('voting')}, history {seat.get('history_complete')}, doors {seat.get('doors_serving')}")
            found += [f"seat {n}: no new {count}" for count, least in before.get(n, {}).items() if (seat.get(count) or 0) < least]
        now = self.now_us()
        found += [f"member {m.name} waits for {m.asking}" for m in self.members if (since := m.waiting_since) and now - since > 4e6]
        return found

    def wait_until_whole(self, renewed=(), times=1):
        """Every honest seat votes without an alarm, no HTTP request is stuck, and the seats `renewed` are on new disks."""
        began, before = time.monotonic(), {}
        counts = ["rebuilds"] + ["vault_rebuilds"] * SHORT + ["door_rebuilds"] * (SHORT and args.doors > 0)
        while time.monotonic() < began + args.patience:
            self.confirm_disks_if_due()
            status = self.status()
            for seat in status.get("seats", []):
                if seat["seat"] in renewed and seat.get("rebuilds") is not None:
                    if seat["seat"] not in before and not SHORT:
                        self.rebuild([seat["seat"]])
                    before.setdefault(seat["seat"], {count: seat[count] + times for count in counts})
            if not (ailments := self.ailments(status, before)) and set(before) == set(renewed):
                self.say(f"whole after {time.monotonic() - began:.1f} s")
                self.hand_to_auditors()
                self.unwell.clear()
                self.restarted.clear()
                for excuse in self.excuses:
                    excuse[1] = min(excuse[1], self.now_us())
                self.longest_heal = max(self.longest_heal, 0 if renewed else time.monotonic() - began)
                return True
            if time.monotonic() > began + min(args.period, 30) + 10 and int(time.monotonic() - began) % 10 == 0:
                self.say("still", "; ".join(ailments)[:600])
            time.sleep(1)
        (self.out / "stuck.json").write_text(json.dumps(status, indent=1))
        self.broke("not healed", f"{args.patience} s after the faults: {ailments[:12]}")
        return False

    def hand_to_auditors(self):
        """They get a warden-list once its seat votes. It voids earlier receipts, so each is checked with the files from before it was fetched."""
        folder = Path(tempfile.mkdtemp(dir=self.out / "cluster", prefix="auditors-"))
        for file in [*self.dir.glob("genesis"), *self.dir.glob("warden-list")]:
            shutil.copy(file, folder)
        self.auditors_genesis = folder / "genesis"

    # ---- Faults. Each takes the seats that it hits, and leaves its undoing on self.undo.

    def draw(self, deck, cards, chance=None):
        if not self.decks.get(deck):
            self.decks[deck] = (chance or self.chance).sample(cards, len(cards))
        return self.decks[deck].pop()

    def hosts(self, seats, part="seat"):
        units = [u for u in self.units if u.seat in seats]
        if part in ("replica host", "door host", "vault host"):
            return [u for u in units if any(p.role() == part.split()[0] for p in u.family())]
        if part == "some hosts":
            return [u for u in units if self.chance.random() < 0.4]
        if part == "spare hosts":
            return [u for u in units if u.kind != "warden" and not any(p.role() in ("replica", "door", "vault") for p in u.family())]
        return [u for u in units if {"seat": True, "warden": u.kind == "warden", "agents": u.kind != "warden"}.get(part, u.kind + " hosts" == part)]

    def host_part(self, deck):
        return self.draw(deck, ["seat", "seat", "warden", "warden", "agents", "replica host", "replica host", "replica hosts", "vault host", "vault hosts",
                                "some hosts", "spare hosts"] + ["door host", "door hosts"] * (args.doors > 0))

    def inmates(self, seats, deck):
        part = self.draw(deck, ["oldest replica", "oldest replica", "newest replica", "every replica", "every vault", "oldest vault"]
                         + ["oldest door", "every door"] * (args.doors > 0))
        which, role = part.split()
        found = []
        for seat in seats:
            all_ = sorted((p for u in self.hosts([seat]) for p in u.family() if p.role() == role), key=lambda p: p.start)
            found += {"oldest": all_[:1], "newest": all_[-1:], "every": all_}[which]
        return part, found

    def kill(self, seats):
        part, found = self.inmates(seats, "kill")
        for process in found:
            process.signal(signal.SIGKILL)
        return part

    def stop(self, processes):
        for process in processes:
            process.signal(signal.SIGSTOP)
        self.undo.callback(lambda: [process.signal(signal.SIGCONT) for process in processes])

    def pause(self, seats):
        part, found = self.inmates(seats, "pause")
        self.stop(found)
        return part

    def pause_daemons(self, seats):
        units = self.hosts(seats, part := self.host_part("pause daemons"))
        self.stop([u.process for u in units if u.process])
        return part

    def freeze(self, seats):
        def thaw():
            self.frozen, self.thawed = self.frozen - 1, time.monotonic()
        self.frozen += 1
        self.undo.callback(thaw)
        units = self.hosts(seats, part := self.host_part("freeze"))
        self.stop([p for u in units for p in u.family()])
        return part

    def take_down(self, units):
        """Freezes all before it kills any, so that none reacts to another's death."""
        self.restarted |= {u.seat for u in units if u.kind in ("replica", "vault")}
        with self.lock:
            for unit in units:
                unit.free_disk()
                unit.held, unit.killed = unit.held + 1, True
            processes = [p for u in units for p in u.family()]
            for process in processes:
                process.signal(signal.SIGSTOP)
            unpowered = [u for u in units if u.image and u.held == 1 and not self.ending]
            in_parallel(Unit.cut_power, unpowered)
            self.counts["power cuts of a host"] += len(unpowered)
            for process in processes:
                process.signal(signal.SIGKILL)

        def release():
            for unit in units:
                unit.held, unit.not_before = unit.held - 1, time.monotonic() + self.chance.choice([0, 0, self.chance.random() * 2])
        self.undo.callback(release)
        for _ in range(200):
            if not any(Process.of(p.pid) == p for p in processes):
                break
            time.sleep(0.02)
        in_parallel(Unit.remount, unpowered)

    def crash(self, seats):
        self.take_down(self.hosts(seats, part := self.host_part("crash")))
        return part

    def expect_silence(self, seats):
        """Nothing new may be answered from now until the round's faults are undone."""
        if len(seats) > self.borne:
            began = self.now_us()
            self.undo.callback(lambda: self.silences.append((began, self.now_us())))

    def crash_seat(self, seats):
        self.take_down(self.hosts(seats))
        self.expect_silence(seats)

    def site(self):
        """Seat s is at site s % --sites. One without a hostile seat is lost, and the same one all through a round."""
        sites = [seats for first in range(args.sites) if not set(seats := list(self.seats[first::args.sites])) & set(self.hostile)]
        return sites[self.counts["rounds"] % len(sites)]

    lose_site = crash_seat

    def filter(self, *rules):
        name = f"t{self.chance.getrandbits(40):x}"
        subprocess.run(["nft", "-f", "-"], text=True, check=True,
                       input=f"table ip {name} {{ chain c {{ type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}\n")
        self.undo.callback(subprocess.run, ["nft", "delete", "table", "ip", name], check=True)

    def sever(self, inside, outside=None):
        how = self.draw("cut", ["both ways", "both ways", "both ways", "inbound", "outbound", "dials out", "dials in", "resets", "lossy"])
        if not inside or outside == []:
            return "nothing"
        ours = "{ " + ", ".join(u.address for u in inside) + " }"
        theirs = "!= " + ours if outside is None else "{ " + ", ".join(u.address for u in outside) + " }"
        out, in_ = f"ip saddr {ours} ip daddr {theirs}", f"ip saddr {theirs} ip daddr {ours}"
        syn, reset = "tcp flags & (syn | ack) == syn drop", "tcp flags & rst == 0 reject with tcp reset"
        self.filter(*{"both ways": [f"{out} drop", f"{in_} drop"], "inbound": [f"{in_} drop"], "outbound": [f"{out} drop"],
                      "dials out": [f"{out} {syn}"], "dials in": [f"{in_} {syn}"], "resets": [f"{out} {reset}", f"{in_} {reset}"],
                      "lossy": [f"{way} numgen random mod 100 < 15 drop" for way in (out, in_)]}[how])
        return how

    def cut(self, seats):
        part = self.host_part("cut part")
        return f"{part}, {self.sever(self.hosts(seats, part))}"

    def cut_seat(self, seats):
        how = self.sever(self.hosts(seats))
        self.expect_silence(seats if how in ("both ways", "outbound", "resets") else ())
        return how

    def cut_pair(self, seats):
        others = self.chance.sample([s for s in self.seats if s not in seats], min(self.chance.randint(1, self.f + 1), args.replicas - len(seats)))
        return f"from {others}, {self.sever(self.hosts(seats), self.hosts(others))}"

    def loss(self, _):
        addresses = lambda seats: "{ " + ", ".join(u.address for u in self.hosts(seats)) + " }"
        self.filter(*(f"ip saddr {addresses([seat])} ip daddr {addresses(set(self.seats) - {seat})} numgen random mod 100 < 1 drop" for seat in self.seats))

    def culprit(self, seats):
        """The replicas are paused for nine tenths of the time, until `status` names them. Needs a long --period, and a machine that starves no others."""
        def stutter():
            while not is_over.wait(0.05):
                replicas = [p for u in self.hosts(seats, "replica hosts") for p in u.family() if p.role() == "replica"]
                for number, seconds in (signal.SIGSTOP, 0.45), (signal.SIGCONT, 0):
                    for process in replicas:
                        process.signal(number)
                    time.sleep(seconds)
        is_over, began, named = threading.Event(), time.monotonic(), set()
        self.undo.callback(is_over.set)
        threading.Thread(target=stutter, daemon=True).start()
        while not named >= set(seats) and time.monotonic() < began + 15:
            named |= {seat["seat"] for seat in self.status().get("seats", []) for alarm in seat["alarms"] if alarm["name"] == "replica_starved"}
            time.sleep(0.3)
        if named != set(seats):
            self.broke("culprit", f"seats {seats} were starved, and {sorted(named)} were named")
        return f"named after {time.monotonic() - began:.1f} s"

    def rebuild(self, seats):
        for seat in seats:
            threading.Thread(target=self.keelhold, args=("rebuild", "--seat", seat), daemon=True).start()

    def gateway(self, _):
        units = [u for u in self.units if u.kind == "gateway" and self.chance.random() < 0.7]
        how = self.draw("gateway", ["kill", "kill", "kill", "pause", "cut off"])
        if how == "kill":
            self.take_down(units)
        elif how == "pause":
            self.stop([u.process for u in units if u.process])
        else:
            how = self.sever(units, self.hosts(self.seats))
        return how

    def empty_gateway(self, _):
        self.take_down(units := [u for u in self.units if u.kind == "gateway" and self.chance.random() < 0.6])
        for unit in units:
            shutil.rmtree(self.out / unit.name / "gateways", ignore_errors=True)
        return str([unit.name for unit in units])

    def damage_keys(self, _):
        """A gateway writes its first key file after a minute, and depends on it only once 2^18 calls have turned the ledger's ring."""
        units = [u for u in self.units if u.kind == "gateway" and not u.held and cache_files(self.out / u.name / "gateways")]
        if restarts := self.draw("keys", [True, False]):
            subprocess.run(["sync", "--file-system", self.out, *(self.out / u.name for u in units)], check=True)
            self.take_down(units)
        for file in [file for u in units for file in cache_files(self.out / u.name / "gateways")]:
            with suppress(OSError, IndexError):  # it may have been merged away
                flip_bits(file, self.chance)
                self.counts["key files damaged"] += 1
        return "and restarted" if restarts else "in use"

    def disks(self, units):
        """A vault host's are the folders of its store."""
        stores = {f"hosts/{u.name}/store" if args.power_cuts else f"stores/seat{u.seat}" for u in units if u.kind == "vault"}
        patterns = [f"hosts/{u.name}/disks/*" for u in units] + [f"{store}/*/*/*/*" for store in sorted(stores)]
        return [disk for pattern in patterns for disk in self.dir.glob(pattern) if disk.is_dir()]

    def spoil(self, seats):
        """Only for the suspects. Their hosts go down, and come back with empty, old or damaged disks."""
        harm = self.draw("harm", ["empty", "old", "old", "damage", "truncate", "lose a file", "empty in use", "damage in use"])
        units = self.hosts(seats, part := self.draw("spoil", ["seat", "agents", "replica hosts", "replica hosts", "vault hosts"]))
        old = self.out / "spoiled"
        if harm == "old":
            for disk in self.disks(units):
                with suppress(OSError):
                    shutil.copytree(disk, old / disk.relative_to(self.out))
            time.sleep(self.chance.choice([0.3, 2, 5, min(args.period, 30) + 3]))
        if "in use" not in harm:
            everything = self.chance.random() < 0.3
            self.take_down(self.hosts(self.seats) if everything else units)
            part += ", while all seats are down" * everything
        for disk in self.disks(units):
            with suppress(OSError):
                files = [file for file in disk.iterdir() if file.is_file()]
                for file in files if harm.split()[0] in ("empty", "old") else self.chance.sample(files, min(len(files), self.chance.choice([1, 3, 30]))):
                    size = len(file.read_bytes().rstrip(b"\0"))
                    if harm.startswith("damage") and size:
                        with file.open("r+b") as opened:
                            opened.seek(self.chance.randrange(size))
                            opened.write(self.chance.randbytes(self.chance.choice([1, 512])))
                    elif harm == "truncate":
                        os.truncate(file, self.chance.randrange(size + 1))
                    else:
                        file.unlink()
        if old.exists():
            shutil.copytree(old, self.out, dirs_exist_ok=True)
            shutil.rmtree(old)
        return f"{part}, {harm}"

    def with_disks(self, seats, deck):
        part = self.host_part(deck)
        gateways = [u for u in self.units if u.kind == "gateway" and self.chance.random() < 0.15]
        units = [u for u in self.hosts(seats, part) + gateways if u.image and not u.held and u.stalled is None]
        return part + "".join(", " + u.name for u in gateways), units

    def fill(self, seats):
        """Needs --power-cuts, like the next two. A process may end when a write fails."""
        part, units = self.with_disks(seats, "fill")
        for unit in units:
            unit.may_exit_until = float("inf")
            self.undo.callback(unit.unfill_disk)
        in_parallel(Unit.fill_disk, units)
        return part

    def stall(self, seats):
        """Every write hangs. Do not play it beside `spoil`, whose own writes would."""
        def thaw():
            in_parallel(Unit.free_disk, units)
            self.frozen, self.thawed = self.frozen - 1, time.monotonic()
        part, units = self.with_disks(seats, "stall")
        self.frozen += 1
        self.undo.callback(thaw)
        in_parallel(Unit.stall_disk, units)
        return part

    def fail(self, seats):
        """Every read and write fails for a while, and then the host loses power."""
        part, units = self.with_disks(seats, "fail")
        for unit in units:
            unit.may_exit_until = float("inf")
        in_parallel(Unit.cut_power, units)
        time.sleep(self.chance.choice([0.2, 1, 4, 8]))
        self.take_down(units)
        for unit in units:
            unit.may_exit_until = time.monotonic() + 60
        return part

    def replica_disks(self, seats):
        return [disk for disk in self.disks(self.hosts(seats, "replica hosts")) if any(disk.iterdir())]

    def save(self, disks, name):
        for disk in disks:
            shutil.rmtree(copy := self.out / name / disk.relative_to(self.out), ignore_errors=True)
            with suppress(OSError):
                shutil.copytree(disk, copy)

    def restore(self, disks, name):
        for disk in disks:
            for file in list(disk.iterdir()):
                file.unlink()
            shutil.copytree(self.out / name / disk.relative_to(self.out), disk, dirs_exist_ok=True)
            subprocess.run(["sync", disk, *disk.iterdir()], check=True)

    def owners(self, disks):
        return [u for u in self.units if any(disk.parent.parent.name == u.name for disk in disks)]

    @contextmanager
    def briefly(self):
        """The faults in it are undone when it ends, before the round's others."""
        outer = self.undo
        try:
            with ExitStack() as self.undo:
                yield
        finally:
            self.undo = outer

    def swap(self, _):
        """More than f seats come back without their logs, and later get the real disks back, as the runbook says under votes_lost."""
        seats = self.chance.sample(self.seats, self.chance.randint(self.borne + 1, args.replicas))
        with self.briefly():
            self.take_down(self.hosts(self.seats))
            # A seat in the middle of a rebuild is spared: its warden may wipe either bay and use it again.
            disks = [found[0] for seat in seats if len(found := self.replica_disks([seat])) == 1]
            disks = disks if len(disks) > self.borne else []
            self.save(disks, "real")
            for log in [log for disk in disks for log in disk.glob("log-*")]:
                log.unlink()
            began = self.now_us()
        time.sleep(self.chance.choice([4, 8, 15, 40]))
        self.take_down(self.owners(disks))
        self.silences += [(began, self.now_us())] * bool(disks)
        self.restore(disks, "real")
        return f"no logs on {[u.name for u in self.owners(disks)]}, while all seats are down"

    def alarms(self):
        return {alarm["name"] for seat in self.status().get("seats", []) for alarm in seat.get("alarms", [])}

    def serves_again(self, unless=None):
        """Waits for the answer to an HTTP request that is sent from now on. False if that alarm is raised first.
        A resend proves nothing, since a cluster that has stopped can still answer it."""
        began, deadline = self.now_us(), time.monotonic() + args.patience
        while not any(row[0] > began and row[3] != "resend" for member in self.members for row in member.rows[-50:]):
            if unless and unless in self.alarms():
                return False
            self.confirm_disks_if_due()
            if time.monotonic() > deadline:
                (self.out / "stuck.json").write_text(json.dumps(self.status(), indent=1))
                self.broke("stopped", f"nothing is answered for {args.patience} s; the alarms are {sorted(self.alarms())}")
                break
            time.sleep(0.5)
        self.say(f"serves after {(self.now_us() - began) / 1e6:.1f} s")
        return True

    def confirm_disks_when_asked(self, seats):
        """After a power cut with a seat missing, nothing is answered until the operators do as seats_awaited says."""
        began, deadline, due = self.now_us(), time.monotonic() + args.patience, set(seats) - set(self.hostile)
        while due - self.raising("seats_awaited"):
            if time.monotonic() > deadline:
                return self.broke("no alarm", f"not all of seats {sorted(due)} raise seats_awaited; the alarms are {sorted(self.alarms())}")
            time.sleep(0.5)
        self.silences.append((began, self.now_us()))
        self.confirm_disks(due)

    def confirm_disks_if_due(self):
        """A hostile seat that ignores the roll call is as good as missing. That excuses a wait only if at most f honest seats kept their marks."""
        if args.hostile in ("persist", "roam") and len(self.restarted - set(self.hostile)) > self.borne:
            self.confirm_disks(self.raising("seats_awaited") - set(self.hostile))

    def raising(self, name):
        return {seat["seat"] for seat in self.status().get("seats", []) for alarm in seat.get("alarms", []) if alarm["name"] == name}

    def confirm_disks(self, seats):
        for seat in seats:
            self.counts["disks confirmed"] += self.keelhold("confirm-disks", "--seat", seat).returncode == 0

    def roll_back(self, _):
        """Any number of replicas' disks come back old, each from a moment of its own. The cluster must go on unaided, or
        raise batches_lost and go on once true disks are put back, one seat at a time, as the runbook says."""
        c = self.chance
        seats = c.sample(self.seats, self.draw("old disks", list(range(1, args.replicas + 1))))
        with self.briefly():
            if agents_paused := self.draw("agents paused", [True, False]):
                self.stop([u.process for u in self.hosts(seats, "agents") if u.process])
            # So that fewer true disks have the last blocks.
            self.take_down(self.hosts([] if self.hostile else c.sample(self.seats, c.randint(0, self.f))))
            before = []
            for group in [seats] if c.random() < 0.5 else [[seat] for seat in seats]:
                with self.briefly():
                    self.stop([p for u in self.hosts(group, "replica hosts") for p in u.family() if p.role() == "replica"])
                    time.sleep(0.05)
                    self.save(found := self.replica_disks(group), "old")
                    before += found
            time.sleep(age := self.draw("age", [0.005, 0.03, 0.2, 1, 4]))
            self.take_down(self.hosts(self.seats))
            # A disk from before its first log, or of an earlier incarnation, counts as lost.
            disks = [disk for disk in before if any((old := self.out / "old" / disk.relative_to(self.out)).glob("log-*[0-9]"))
                     and read(old / "lease") == read(disk / "lease") != ""]
            self.save(disks, "real")
            self.restore(disks, "old")
        self.counts["disks rolled back"] += len(disks)
        self.say(detail := f"disks {age} s old on {[u.name for u in self.owners(disks)]}{', agents paused' * agents_paused}")
        for seat in sorted(seats, key=lambda seat: seat in self.hostile):
            if self.serves_again(unless="batches_lost"):
                break
            if len(seats) <= self.f and not self.hostile:
                self.broke("stopped", f"batches_lost with only {detail}")
            own = [disk for disk in disks if self.owners([disk])[0].seat == seat and disk in self.replica_disks([seat])]
            with self.briefly():
                self.take_down(self.owners(own))
                self.restore(own, "real")
            self.counts["true disks put back"] += len(own)
            self.say("batches_lost: seat", seat, "has its true disk back")
            time.sleep(8)
        else:
            self.serves_again()
        return f"{detail}, while all seats are down"

    def blackout(self, seats):
        """Everything loses power. The f seats stay down, and so does one witness's host in each other seat."""
        with self.briefly():
            self.take_down(self.hosts(self.seats))
            dead = [self.chance.choice([u for u in self.hosts([seat]) if u.kind in ("replica", "vault") and u not in self.owners(self.replica_disks([seat]))])
                    for seat in self.seats if seat not in seats]
            back = self.undo.pop_all()
        self.take_down(self.hosts(seats) + dead)
        back.close()
        self.confirm_disks_when_asked([seat for seat in self.seats if seat not in seats])
        self.serves_again()
        return f"and {[u.name for u in dead]} stay down after a time while all seats are down"

    def reused_logs(self, _):
        """Everything loses power while a quorum of seats write their logs over dropped files. Needs a long --period."""
        dropped, seats, deadline = set(), set(), time.monotonic() + args.patience
        while len(seats) <= self.f + self.borne and time.monotonic() < deadline and time.time() < self.zero + args.seconds - args.calm:
            time.sleep(0.2)
            seats = set()
            for disk in self.replica_disks(self.seats):
                with suppress(OSError):
                    dropped.add((disk, (disk / "dropped-log.partial").stat().st_ino))
                with suppress(OSError, ValueError):
                    if (disk, max(disk.glob("log-*")).stat().st_ino) in dropped:
                        seats.add(self.owners([disk])[0].seat)
        time.sleep(self.draw("after the reuse", [0, 0.5, 3]))
        self.take_down(self.hosts(self.seats))
        self.expect_silence(self.seats)
        self.counts["reused logs cut"] += len(seats)
        return f"reused logs in {sorted(seats)}, while all seats are down"

    def harm_witnesses(self, units, deck):
        how = self.draw(deck, ["kill", "pause", "pause", "cut off", "deaf"])
        found = [p for u in units for p in u.family() if "\0witness\0" in read(f"/proc/{p.pid}/cmdline")]
        if how == "kill":
            self.restarted |= {u.seat for u in units}
            for process in found:
                process.signal(signal.SIGKILL)
        elif how == "pause":
            self.stop(found)
        else:
            ports = {u.address: int(re.search(r'^listen = ".*:(\d+)', read(u.command[-1]), re.M)[1]) - 1 for u in units}
            way = "ip daddr {} tcp dport {} drop" if how == "cut off" else "ip saddr {} tcp sport {} drop"
            self.filter(*(way.format(*address) for address in ports.items()))
        self.counts["witnesses harmed"] += len(found)
        return f"{how}: {[u.name for u in units]}"

    def one_witness(self, _):
        """One in every seat, and the same one all through a round. That excuses no wait."""
        hosts = [[u for u in self.hosts([seat]) if u.kind in ("replica", "vault")] for seat in self.seats]
        return self.harm_witnesses([units[(self.counts["rounds"] + seat) % len(units)] for seat, units in enumerate(hosts)], "one witness")

    def witnesses(self, seats):
        share = self.chance.choice([0.4, 0.7, 1])
        return self.harm_witnesses([u for u in self.hosts(seats) if u.kind in ("replica", "vault") and self.chance.random() < share], "witnesses")

    def replace_warden(self, seats):
        units = self.hosts(seats[:1], "warden")
        self.take_down(units)
        (self.dir / "wardens" / units[0].name / "state").unlink(missing_ok=True)
        self.settings(one_machine="true")
        done = subprocess.run(
            ["keelhold", "admin", "replace-warden", "--dir", self.dir, "--seat", str(seats[0])], capture_output=True, text=True)
        self.settings(one_machine="false")
        return (done.stdout + done.stderr).strip().replace("\n", " ")[:200]

    def damage_warden(self, seats):
        self.take_down(units := self.hosts(seats, "warden"))
        name = self.draw("warden's file", ["key", "state"])
        for unit in units:
            with suppress(FileNotFoundError), unit.beside_config(name).open("r+b") as file:
                contents = file.read()
                file.seek(place := self.chance.choice([place for place, byte in enumerate(contents) if byte] or [0]))
                file.write(bytes([(contents or b"0")[place] ^ 1 << self.chance.randrange(8)]))
        return f"one bit of {name}"

    def old_warden(self, seats):
        units = self.hosts(seats, "warden")
        old = {file: file.read_bytes() for unit in units for name in ("state",) if (file := unit.beside_config(name)).exists()}
        self.rebuild(seats)
        time.sleep(6)
        self.take_down(units)
        for file, contents in old.items():
            file.write_bytes(contents)

    def strangers(self, _, lease=()):
        """Proofs of new keys, and unfinished or strange TLS messages behind them, at every port."""
        addresses = [f"{host}:{port}" for host, port in listening_addresses() if host != "127.0.0.1"]
        outcomes = json.loads(subprocess.check_output(["node", HERE / "stranger.cjs", str(self.chance.random()), ",".join(addresses), self.out / "cluster", *lease]))
        self.counts.update(outcomes)
        return str(outcomes)

    def leased_strangers(self, seats):
        """The same under leases, as a hostile door or vault has."""
        return self.strangers(seats, [self.dir / "genesis", self.hosts(seats[:1], "warden")[0].beside_config("key"), str(seats[0])])

    def headers(self, _):
        """An endless HTTP header at every port, and mangled requests at those for HTTP, without the token."""
        peak = lambda process: int((re.search(r"VmHWM:\s+(\d+)", read(f"/proc/{process.pid}/status")) or "00")[1]) // 1024
        before = {unit: (process, peak(process)) for unit in self.units if unit.seat is None and (process := unit.process)}
        # The careless member's gateways are left out, since they come and go.
        addresses = [address for address in listening_addresses() if address[0] != "127.0.0.1" or address[1] < 8470 + args.http]
        taken = {}
        in_parallel(lambda address: taken.update({address: send_endless_header(address, address[0] == "127.0.0.1" and self.tls_at.get(address[1]))}), addresses)
        for unit, (process, megabytes) in before.items():
            sent = taken.get(("127.0.0.1", int(unit.command[unit.command.index("--listen") + 1].split(":")[1])), 0)
            if sent > 1 << 20 and peak(process) > megabytes + 32:
                self.broke("memory", f"{sent >> 20} MB of header took {peak(process) - megabytes} MB of {unit.name}")
        seed = self.chance.random()
        in_parallel(lambda port: send_mangled_requests(("127.0.0.1", port), self.tls_at.get(port), random.Random(seed + port)), range(8469, 8470 + args.http))
        return f"at most {max(taken.values())} bytes were taken"

    def relay(self, seats):
        """The seats' hosts are the attacker's. Whoever calls them is put through to another honest process of its own kind."""
        status = [seat for seat in self.status().get("seats", []) if seat["seat"] not in seats and seat.get("address")]
        ours = [address for address in listening_addresses() if address[0] in {unit.address for unit in self.hosts(seats)}]
        wardens = [address for address in listening_addresses() if address[0] in {unit.address for unit in self.hosts(set(self.seats) - set(seats), "warden")}]
        replicas = [(seat["address"].split(":")[0], int(seat["address"].split(":")[1])) for seat in status]
        targets = {one[0]: other for kind in (replicas, wardens) for a, b in zip(kind[::2], kind[1::2]) for one, other in ((a, b), (b, a))}
        self.take_down(self.hosts(seats))
        self.undo.enter_context(relaying(ours, targets, self.counts))

    def payroll(self, _):
        if any(isinstance(member, PayrollFile) and member.is_alive() for member in self.members):
            return "the last is still under way"
        i, turn, all_paid = self.chance.randrange(args.http), threading.Semaphore(4), threading.Barrier(args.payroll)
        for _ in range(args.payroll):
            self.members.append(member := PayrollFile(args.gateways + i, 8470 + i, len(self.members), turn, all_paid))
            member.start()
        return f"{args.payroll} files at gateway {args.gateways + i}"

    def doors(self, seats):
        kind = self.draw("door attack", ["silent", "censor", "equivocate", "starve", "lie", "mint", "slow-door", "flood-carefully", "garbage", "retired-keys"])
        for seat in seats[:args.replicas - 1]:
            subprocess.run(["timeout", "5", "keelhold", "attack", "--dir", self.dir, "--seat", str(seat), "--only-doors", kind], capture_output=True)
        return kind

    def await_step(self, seats):
        step = self.draw("step", HANDOVER_STEPS[:len(HANDOVER_STEPS) - 2 * (args.doors == 0)])
        with ExitStack() as files:
            logs = [files.enter_context(open(self.out / f"seat{seat}.log", errors="replace")) for seat in seats]
            for log in logs:
                log.seek(0, 2)
            self.rebuild(self.chance.sample(seats, self.chance.choice([1, 1, 2])) if not SHORT else ())
            for _ in range(3000):
                if any(re.search(step, log.read()) for log in logs):
                    time.sleep(self.chance.choice([0, 0, 0.005, 0.02, 0.05]))
                    self.counts["timed at a rebuild's step"] += 1
                    return self.say("at", step)
                time.sleep(0.002)

    def play_round(self, time_left):
        c = self.chance
        leader = self.status().get("leader") or 0
        order = sorted(self.seats, key=lambda s: c.random() - (s == leader) * 0.4)
        cards = ["kill", "kill", "pause", "pause_daemons", "freeze", "crash", "crash", "crash_seat", "cut", "cut", "cut_seat", "cut_pair", "rebuild", "gateway"]
        cards += ["strangers", "headers"] + ["spoil", "spoil", "relay"] * (args.hostile != "roam")
        cards += ["doors"] * 4 * (args.hostile == "doors")
        cards = args.faults.split(",") if args.faults else cards
        self.suspects = self.hostile or (not SHORT and self.suspects) or order[:self.f]
        narrow, spoiled, began, hit = c.random() < 0.35, False, self.now_us(), set(self.hostile)
        if args.hostile == "persist":
            self.attack()
        with ExitStack() as self.undo:
            for i in range(c.choice([1, 2, 2, 3, 4, 6])):
                fault = self.draw("fault", cards)
                if fault in LOSSES and (spoiled or not self.is_whole) or fault in LOSSES[1:] and i:
                    continue
                seats = self.site() if fault == "lose_site" else self.suspects if narrow or fault in ON_SUSPECTS else c.choice(
                    [order[:1], order[:self.borne + 1], order[:self.borne + 1], c.sample(order, self.borne + 1), c.sample(order, 1), order])
                if fault in LOSSES[1:]:
                    pass
                elif i == 0 and c.random() < 0.6 or c.random() < 0.15:
                    self.await_step(self.seats)
                elif c.random() < 0.3 and not narrow and not args.hold:
                    self.say("at a leader change", now := self.leader_by_log())
                    for p in [p for u in self.hosts([now], "replica hosts") for p in u.family() if p.role() == "replica"]:
                        p.signal(signal.SIGKILL) if c.random() < 0.5 else self.stop([p])
                    self.counts["timed at a leader change"] += 1
                    hit.add(now)
                    time.sleep(c.random() * 0.15)
                detail = getattr(self, fault)(seats) or ""
                spoiled |= fault in LOSSES
                hit |= set() if fault in HITS_NO_SEAT else set(self.seats if "all seats" in detail else seats)
                self.counts[fault] += 1
                self.counts[f"on {'all' if len(seats) == args.replicas else 'more than f' if len(seats) > self.f else 'at most f'} seats"] += fault == "rebuild" or fault not in HITS_NO_SEAT
                self.say(fault, sorted(seats), detail)
                time.sleep(c.choice([0, 0, 0.05, 0.3, 1, 2.5]))
            span = self.lease if SHORT else 45
            outlasts = c.random() < args.long and time_left > span + 25
            self.counts["outages longer than a lease"] += outlasts
            time.sleep(span + c.uniform(-12, 8) if outlasts else max(args.hold, c.choice([0, 0.3, 1, 2, 3.5, 6, 11])))
        self.unwell |= hit
        # Hostile doors add up from round to round, and a roaming attacker's seat is not known.
        if len(self.unwell) + (args.hostile == "roam") > self.borne or args.hostile == "doors":
            self.excuses.append([began, float("inf")])
        self.outages.append((began, self.now_us(), len(hit) > self.borne or not self.was_whole or args.hostile == "roam"))
        self.counts["rounds"] += 1
        self.say("healed; seats hit:", sorted(hit))
        self.is_whole = self.was_whole = spoiled or c.random() < 0.6
        return not self.is_whole or self.wait_until_whole(self.suspects if spoiled and not self.hostile else ())

    def leader_by_log(self):
        lines = [line for seat in self.seats for line in read(self.out / f"seat{seat}.log")[-20000:].splitlines() if "led by seat" in line]
        return int(re.search(r"led by seat (\d+)", max(lines))[1]) % args.replicas if lines else 0

    def attack(self, mode="--persist"):
        self.end_attack()
        kinds = args.kinds.split(",") if args.kinds else subprocess.check_output(["keelhold", "attack", "--list"], text=True).split()
        kind = self.draw("attack", kinds)
        for seat in self.hostile or [self.chance.randrange(args.replicas)]:
            with open(self.out / "attacks.log", "a") as log:
                self.attackers.append(subprocess.Popen(["keelhold", "attack", "--dir", self.dir, "--seat", str(seat), mode, kind], stdout=log, stderr=log))
        self.counts["attacks"] += 1
        self.say("attack", mode, kind, self.hostile)
        time.sleep(3)

    def end_attack(self):
        while self.attackers:
            attacker = self.attackers.pop()
            attacker.kill()
            attacker.wait()

    def play(self):
        self.is_whole = self.was_whole = True
        self.hostile = self.chance.sample(self.seats, self.f) if args.hostile == "persist" else []
        if args.leaders:
            leader = self.status().get("leader") or 0
            self.hostile = [(leader + i) % args.replicas for i in range(self.f)]
        self.ever_hostile, roamed = list(self.hostile), 0
        while (left := self.zero + args.seconds - args.calm - time.time()) > 0 and self.bench.poll() is None:
            if args.hostile == "roam":
                if not self.attackers or self.attackers[0].poll() is not None or time.time() > roamed + 5 * self.lease:
                    self.end_attack()
                    if roamed and not self.wait_until_whole(self.seats, 2):
                        return
                    self.attack("--roam")
                    roamed = time.time()
            if not self.play_round(left):
                return
        self.end_attack()
        self.hostile, self.playing = [], False
        self.wait_until_whole(self.seats)

    # ---- Judging

    def judge(self):
        with suppress(subprocess.TimeoutExpired):
            self.bench.wait(max(0, self.zero + args.seconds - time.time()) + 120)
        if self.bench.returncode != 0:
            self.broke("bench", f"{self.bench.returncode}: {read(self.out / 'bench.log')[-300:]}")
        self.ending = True
        deadline = time.monotonic() + 60
        for member in self.members:
            member.join(max(0, deadline - time.monotonic()))
            if member.is_alive():
                self.broke("unanswered", f"member {member.name} has waited since {member.waiting_since}")
        if self.careless:
            self.careless.join(max(0, deadline - time.monotonic()))
        if self.house:
            self.house.join(deadline)
        for follower in (followers := self.followers + (self.house.followers if self.house else [])):
            follower.last_round = True
        deadline = time.monotonic() + 60
        for follower in followers:
            follower.join(max(0, deadline - time.monotonic()))
            if follower.is_alive():
                self.broke("unanswered", f"the follower of member {follower.member} waits for {follower.caller.asking}")
        self.abandoned = True
        if self.careless:
            self.careless.join(30)
        result = {"evidence": sorted({e["seat"] for e in self.status().get("evidence", [])})}
        if args.hostile != "roam" and set(result["evidence"]) - set(self.ever_hostile):
            self.broke("an honest seat voted twice", str(result["evidence"]))
        journal, record = self.out / "journal", self.out / "bench.record"
        if (audit := self.export(journal)).returncode:
            self.broke("audit", f"{audit.returncode}: {audit.stderr[-400:] or audit.stdout[:400]}")
        if self.broken and args.linger:
            self.say("lingers")
            time.sleep(args.linger)
        self.end()
        with suppress(ValueError):
            report = json.loads(read(self.out / "bench.json"))
            result["bench"] = {k: report[k] for k in ("offered", "unknown", "p99_ms", "max_ms", "sends", "false_answers_caught", "expired_answers")}
            if report["unknown"]:
                self.broke("unanswered", f"{report['unknown']} rows of bench")
            if report["false_answers_caught"] and args.hostile == "no":
                self.broke("false answers, with nobody hostile", str(report["false_answers_caught"]))
        rows = [row for member in self.members for row in member.rows]
        if self.careless and not audit.returncode:
            with open(record) as lines:
                first_position = int(lines.readline().rpartition("first_position=")[2])
            rows += self.careless.judge(journal, first_position)
            result["careless"] = {"episodes": len(self.careless.episodes), **self.careless.counts}
        if self.counts["strangers"] > 2 and not self.counts["stranger answered"]:
            self.broke("the driver", "no stranger ever got a session, so stranger.cjs no longer speaks the handshake")
        header = (f"# keelhold-trace v1 accounts={args.accounts} gateways={self.gateways} "
                  f"institutions={args.institutions} opening_balance=500000 {open(record).readline().split()[-1]}\n")
        text = lambda slack, rows=rows: "".join(",".join(map(str, (max(r[0] - slack, 0), max(r[0] - slack, 0), "" if r[1] is None else r[1] + slack, *r[2:]))) + "\n" for r in rows)
        (self.out / "http.record").write_text(header + text(0))
        checks = [["keelhold-check", *["--whole-journal"] * ("--history" not in args.up), "--journal", self.out / "detailed", record, self.out / "http.record"]]
        if self.house and not audit.returncode:
            traded, result["clearing"] = self.house.judge(self.out / "detailed", rows)
            (self.out / "clearing.record").write_text(header + text(0, traded))
            checks[0].append(self.out / "clearing.record")
        if args.judge and "--history" not in args.up:
            with open(self.out / "merged.record", "w") as merged, open(record) as source:
                next(source)
                merged.write(header + text(CLOCK_SLACK_US))
                shutil.copyfileobj(source, merged)
            checks.append([args.judge, self.out / "merged.record", journal])
        for check in checks if not audit.returncode else []:
            done = subprocess.run(check, capture_output=True, text=True)
            result[Path(check[0]).name] = (done.stdout + done.stderr).strip()[-900:]
            if done.returncode:
                self.broke("wrong answer", result[Path(check[0]).name])
        if not audit.returncode:
            lines = {line for member in self.members for line in member.lines}
            with open(journal) as entries:
                for entry in map(str.rstrip, entries):
                    position, _, _, rest = entry.split(",", 3)
                    lines -= {entry, f"{position},,,{rest}"}
            if lines:
                self.broke("wrong statement line", str(sorted(lines)[:3]))
            result["feeds"] = self.judge_feeds(journal, record, rows)
        result |= self.waits(record)
        if args.surge:
            retries = [row for row in rows if row[3] == "resend" and row[0] // 10**6 in SURGE_S[1:]]
            result["retries in the surge, longest wait"] = len(retries), max((row[1] - row[0] for row in retries), default=0) / 1e6
            if not any(row[1] // 10**6 in SURGE_S for row in retries):
                self.broke("stall", "no retry was answered while the surge lasted")
        for seat in self.seats:
            for line in read(self.out / f"seat{seat}.log").splitlines() if args.hostile != "roam" and seat not in self.ever_hostile else []:
                if re.search(r"invariant|killed by signal (?!9\b)|terminate called|Assertion", line):
                    self.broke("crash", line[:400])
        return result | {"http rows": len(rows), "http": sum((m.counts for m in self.members), collections.Counter())}

    def export(self, journal):
        """`detailed` gets every entry, and `journal` the transfers of the first members. With the later members' keys, every balance is compared."""
        with open(self.dir / "keys" / "gateways", "ab") as keys:
            keys.writelines(file.read_bytes() for file in (self.house.keys if self.house else []))
        with ThreadPoolExecutor() as pool:
            audits = list(pool.map(lambda flags: self.keelhold("audit", "--export", *flags), [[self.out / "detailed", "--detailed"], [self.out / "transfers"]]))
        if not (worst := max(audits, key=lambda audit: abs(audit.returncode))).returncode:
            with open(self.out / "transfers") as lines, open(journal, "w") as kept:
                kept.writelines(line for line in lines if int(line.split(",", 2)[1]) < self.gateways)
            (self.out / "transfers").unlink()
        return worst

    def judge_feeds(self, journal, record, http_rows):
        followed = {event["position"] for follower in self.followers for event in follower.events}
        answered = {row[9]: row[1] for row in http_rows if row[3] == "transfer" and row[1]}
        with open(record) as lines:
            next(lines)
            answered |= {row[10]: int(row[2]) + CLOCK_SLACK_US for line in lines if (row := line.split(","))[4] == "transfer" and row[10] in followed}
        return sum((follower.judge(journal, args.institutions, answered) for follower in self.followers), collections.Counter())

    def waits(self, record):
        """The longest that a row of bench waited while at most f seats were hit, and after the last fault that hit more."""
        stops, worst = [(a, b) for a, b, stop in self.outages if stop], []
        longest_served = 0
        with open(record) as rows:
            next(rows)
            for row in rows:
                due, sent, done, _, op, _ = row.split(",", 5)
                if done and op != "resend" and any(a + CLOCK_SLACK_US < int(sent) and int(done) < b - CLOCK_SLACK_US for a, b in self.silences):
                    self.broke("answered without a quorum", row.strip())
                counted_from = SURGE_CLEARS_S * 1e6 if args.surge and SURGE_S.start <= int(due) / 1e6 < SURGE_CLEARS_S else int(due)
                if done and (wait := int(done) - counted_from) > longest_served and not any(a < int(done) and int(due) < b for a, b in self.excuses):
                    longest_served, slowest = wait, row[:90].strip()
                if done and (done := int(done)) - (due := int(due)) > 3e6:
                    since = max([due] + [min(b, done) for a, b in stops if a < done])
                    worst.append((round((done - since) / 1e6, 1), row[:90].strip()))
                    worst = worst if len(worst) < 10000 else sorted(worst)[-3:]
        if longest_served > args.longest_wait * 1e6:
            self.broke("stall", f"{longest_served / 1e6:.1f} s while at most f seats were hit: {slowest}")
        return {"longest wait with at most f seats hit": round(longest_served / 1e6, 1), "longest waits without excuse": sorted(worst)[-2:], "stretches without a quorum": len(self.silences)}

    def end(self):
        self.end_attack()
        for child in getattr(self, "bench", None), getattr(self, "trace", None):
            child and child.kill()
        self.ending = True
        if self.careless:
            self.careless.end()
        with ExitStack() as self.undo:
            self.take_down(self.units)
            self.over = True
            time.sleep(0.2)


def main(new_run, parser):
    global args, SHORT, run
    args = arguments(parser)
    SHORT = args.period <= 60  # otherwise rebuilds are ordered by hand, and no scheduled one hides a process that is stuck
    if "FAULTS_NAMESPACE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv], os.environ | {"FAULTS_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run, result = new_run(), {}
    threading.excepthook = lambda failure: run.broke("the driver", "".join(traceback.format_exception(failure.exc_value))[-600:])
    try:
        if run.start():
            run.play()
            result = run.judge()
    finally:
        run.end()
    result = {"broken": run.broken, **result, "longest heal": round(run.longest_heal, 1), "faults": run.counts, "peaks": run.peaks, "command": sys.argv[1:]}
    (run.out / "result.json").write_text(json.dumps(result) + "\n")
    print(json.dumps(result))
    if not run.broken and not args.keep:
        for unit in filter(lambda unit: unit.image, run.units):
            subprocess.run(["umount", "-l", unit.home])
            unit.image.unlink()
        shutil.rmtree(run.out / "cluster")
        for file in *run.out.glob("*.record"), run.out / "journal", run.out / "detailed":
            file.unlink()
    sys.exit(bool(run.broken))


if __name__ == "__main__":
    main(Run, argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter))
