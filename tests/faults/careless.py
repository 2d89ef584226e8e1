"""A member that runs its gateway twice, restores backups and damages key caches, while its programs retry their keys.

Each episode takes a new gateway number. Whatever happens, no key may pay twice, no final answer may be false, no gateway may
crash, and every key must get its verdict.
The export has no references, so the payments of one number differ in their amounts.
"""

import collections
import http.client
import itertools
import json
import random
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress

FIRST_PORT = 8600
MISHAPS = ["twin", "twin", "restore", "restore", "lose", "damage", "damage", "damage_in_use", "mix_files", "readmit", "unnamed", "kill"]
# Payments that name no book share the member's first with `bench`, whose largest amount is one more than all the money.
UNNAMED_AMOUNTS = range(7 * 10**14, 7 * 10**14 + 10**6)


def cache_files(directory):
    return sorted(directory.rglob("keys-*"))


def flip_bits(file, chance):
    places = [place for place, byte in enumerate(file.read_bytes()[:chance.choice([4096, None, None])]) if byte]
    with file.open("r+b") as opened:
        for place in chance.choices(places, k=chance.choice([1, 1, 20])):
            opened.seek(place)
            byte = opened.read(1)[0]
            opened.seek(place)
            opened.write(bytes([byte ^ 1 << chance.randrange(8)]))


class Machine:
    """A gateway with a directory of its own, as in production."""

    def __init__(self, episode, number, cache=None):
        self.episode, self.number, self.child = episode, number, None
        self.port = next(episode.member.ports)
        self.home = episode.home / f"machine{self.port}"
        self.home.mkdir(parents=True)
        shutil.copy(episode.run.dir / "genesis", self.home)
        (self.home / "key").touch(0o600)
        (self.home / "key").write_bytes((episode.run.dir / "keys" / "gateways").read_bytes()[32 * number:][:32])
        if cache:
            shutil.copytree(cache, self.home / "gateways")
        self.flags = ["--dir", self.home, "--gateway", str(number), "--key", self.home / "key"]
        self.start()

    def start(self):
        with open(self.home / "log", "a") as log:
            self.child = subprocess.Popen(["keelhold", "gateway", *self.flags, "--timeout", "1", "--listen", f"127.0.0.1:{self.port}"],
                                          stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def kill(self):
        self.child.kill()
        if (code := self.child.wait()) != -signal.SIGKILL:
            self.episode.broke("gateway ended by itself", f"with {code}: {(self.home / 'log').read_text(errors='replace')[-300:]}")

    def files(self):
        return cache_files(self.home / "gateways")

    def ask(self, path, key=None, body=None, named=True):
        headers = {"Keelhold-Gateway": str(self.number)} if named else {}
        headers |= {"Idempotency-Key": key, "Content-Type": "application/json"} if key else {}
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=3)
        try:
            connection.request("POST" if key else "GET", path, None if body is None else json.dumps(body), headers)
            reply = connection.getresponse()
            return reply.status, reply.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()


class Order:
    def __init__(self, key, payments, sent_us):
        self.key, self.payments, self.sent_us, self.told, self.is_final = key, payments, sent_us, [], False
        self.is_named, self.is_replaced = int(payments[0]["amount"]) not in UNNAMED_AMOUNTS, False


class Episode:
    def __init__(self, member, number):
        self.member, self.run, self.number, self.counts = member, member.driver, number, member.counts
        self.chance, self.home = random.Random(f"{member.seed}/careless/{number}"), member.driver.out / "careless" / str(number)
        self.amounts, self.orders, self.finals, self.story, self.backups = itertools.count(1), [], [], [], []
        self.paying, self.over, self.sibling, self.voids = True, False, None, []
        self.machines = [Machine(self, number)]

    def broke(self, what, detail):
        self.run.broke(what, f"gateway {self.number} after {self.story}: {detail}")

    # ---- The member's programs

    def new_order(self, chance, above=0):
        debit = self.number % self.member.institutions + self.member.institutions * chance.randrange(4)
        amounts = [above + next(self.amounts) for _ in range(chance.choice([1, 1, 1, 3, 12]))]
        payments = [{"debit": str(debit), "credit": str(debit + 1), "amount": str(amount), "reference": f"r{amount}"} for amount in amounts]
        self.orders.append(order := Order(f"k{amounts[0]}", payments, self.run.now_us()))
        return order

    def hear(self, order, payment, said):
        self.counts[said["status"]] += 1
        if said["status"] in ("settled", "declined") and any(said.get(field) != payment[field] for field in payment):
            self.broke("an answer about another payment", f"asked about {payment}, and told {said}")
        elif said["status"] in ("settled", "declined", "discarded"):
            self.finals.append((order, payment, said, self.run.now_us()))

    def post(self, machine, order):
        batch = len(order.payments) > 1
        code, text = machine.ask("/v1/batches" if batch else "/v1/transfers", order.key,
                                 {"transfers": order.payments} if batch else order.payments[0], order.is_named)
        self.counts[f"http {code}"] += 1
        if code in (200, 202):
            for payment, said in zip(order.payments, json.loads(text)["transfers"] if batch else [json.loads(text)], strict=True):
                self.hear(order, payment, said)
                order.told.append((payment, said))
            order.is_final |= code == 200
        elif code not in (0, 503):
            self.broke("http", f"key {order.key}: {code} {text[:300]}")

    def look_up(self, machine, order, payment, told, receipt):
        genesis = self.run.auditors_genesis
        code, text = machine.ask(f"/v1/transfers/{told['id']}{'/receipt' * receipt}", named=order.is_named)
        self.counts[f"{'receipt' if receipt else 'look-up'} {code}"] += 1
        if code == 404 and told["status"] in ("settled", "declined"):
            self.broke("a verdict is denied", f"{told}: {text[:300]}")
        elif code == 200 and not receipt:
            self.hear(order, payment, json.loads(text))
        elif code == 200:
            (file := self.home / f"receipt-{threading.get_ident()}").write_text(text)
            done = subprocess.run(["keelhold", "receipt", "verify", "--genesis", genesis, "--json", file], capture_output=True, text=True)
            proved = json.loads(done.stdout) if not done.returncode else {}
            if done.returncode and "expire" in done.stdout + done.stderr:
                self.counts["receipts expired on arrival"] += 1
            elif done.returncode:
                self.broke("receipt", f"the one for {told} does not verify: {done.stdout} {done.stderr}")
            elif proved.get("kind") == "void_ids":
                self.voids.append((payment, told["id"], proved["journal_size"]))
            elif proved.get("kind") == "cancellation":  # then the journal must lack the payment
                self.hear(order, payment, {"status": "discarded", "id": proved["id"]})
            elif proved and str(proved["amount"]) != payment["amount"]:
                self.broke("an answer about another payment", f"the receipt for {told} of {payment} proves {proved}")

    def call(self, index):
        chance = random.Random(f"{self.member.seed}/careless/{self.number}/{index}")
        while not self.over:
            machine, draw, waiting = chance.choice(self.machines), chance.random(), [o for o in self.orders if not o.is_final]
            if not self.orders or draw < 0.35 and self.paying and len(waiting) < 40:
                self.post(machine, self.new_order(chance))
            elif waiting and draw < 0.6:
                self.post(machine, chance.choice(waiting))
            elif (order := chance.choice(self.orders[-chance.choice([8, 1000]):])).told and draw > 0.85:
                self.look_up(machine, order, *chance.choice(order.told), receipt=chance.random() < 0.15)
            else:
                self.post(machine, order)
            time.sleep(chance.random() * 0.08)

    # ---- Its mishaps. Each is given a machine that runs.

    def back_up(self, machine):
        """As a snapshot of its disk would."""
        machine.child.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        with suppress(OSError):
            self.backups.append(shutil.copytree(machine.home / "gateways", self.home / f"backup{len(self.backups)}"))
        machine.child.send_signal(signal.SIGCONT)

    def kill(self, machine, meanwhile=lambda: None):
        machine.kill()
        with suppress(OSError, IndexError):  # it may have had no file yet
            meanwhile()
        machine.start()

    def twin(self, machine):
        self.back_up(machine)
        self.machines.append(Machine(self, self.number, self.chance.choice([None, *self.backups[-2:], *self.backups[-1:]])))

    def move(self, machine):
        """The whole directory goes to another machine, as the guide says."""
        machine.kill()
        cache = machine.home / "gateways"
        self.machines[self.machines.index(machine)] = Machine(self, self.number, cache if cache.exists() else None)

    def lose(self, machine):
        self.kill(machine, lambda: shutil.rmtree(machine.home / "gateways"))

    def restore(self, machine):
        def put_back():
            shutil.rmtree(machine.home / "gateways")
            shutil.copytree(self.chance.choice(self.backups[-2:]), machine.home / "gateways")
        self.kill(machine, put_back)

    def mix_files(self, machine):
        def put_one_back():
            file = self.chance.choice(cache_files(backup := self.chance.choice(self.backups)))
            shutil.copy(file, machine.home / "gateways" / file.relative_to(backup))
        self.kill(machine, put_one_back)

    def damage_in_use(self, machine):
        with suppress(OSError, IndexError):
            flip_bits(self.chance.choice(machine.files()), self.chance)
            self.counts["key files damaged"] += 1

    def damage(self, machine):
        self.kill(machine, lambda: self.damage_in_use(machine))

    def readmit(self, machine):
        key = json.loads(subprocess.check_output(["keelhold", "admin", "show", "--json", machine.home / "key"]))["public_key"]
        flags = ["--dir", self.run.dir, "--gateway", self.number]
        self.command("admin", "revoke-gateway", *flags)
        time.sleep(1.5)
        # An outage can outlast the command's timeout, and a gateway that stays revoked owes no verdict.
        admission = ["admin", "admit-gateway", "--institution", self.number % self.member.institutions, "--public-key", key, *flags]
        while not self.command(*admission) and not self.run.abandoned:
            time.sleep(0.5)
        time.sleep(1.5)

    def unnamed(self, machine):
        """A caller that names no gateway, and reaches the member's other one with its retry."""
        self.sibling = self.sibling or Machine(self, self.number + self.member.institutions)
        time.sleep(1)
        order = self.new_order(self.chance, UNNAMED_AMOUNTS.start)
        for one in machine, self.sibling:
            self.post(one, order)

    def command(self, *words):
        done = subprocess.run(["keelhold", *map(str, words), "--timeout", "4"], capture_output=True, text=True, errors="replace")
        self.counts[f"{words[0]} {words[1]} {'done' if not done.returncode else 'refused'}"] += 1
        if done.returncode < 0:
            self.broke("crash", f"{words}: {done.stderr[-300:]}")
        return not done.returncode

    def cancel(self, machine, order):
        """True if the key is now spent on nothing."""
        code, text = machine.ask("/v1/cancellations", order.key, {}, order.is_named)
        self.counts[f"cancellation {code}"] += 1
        if code not in (0, 200, 202, 409, 503):
            self.broke("http", f"cancelling key {order.key}: {code} {text[:300]}")
        for payment in order.payments * (code == 200):
            self.hear(order, payment, json.loads(text))
        return code == 200

    def play(self, mishaps):
        callers = [threading.Thread(target=self.call, args=[index], daemon=True) for index in range(3)]
        for caller in callers:
            caller.start()
        for mishap in mishaps:
            time.sleep(self.chance.uniform(0.5, 2))
            self.back_up(machine := self.chance.choice(self.machines))
            time.sleep(self.chance.choice([0, 0.1, 1]))
            self.story.append(mishap)
            self.counts[mishap] += 1
            getattr(self, mishap)(machine)
            if mishap == "readmit" or mishap not in ("kill", "move", "unnamed") and self.chance.random() < 0.5:
                time.sleep(1.5)
                self.story.append("cancel")
                for order in self.orders[-1:] + [order for order in self.orders if not order.is_final][:3]:
                    self.cancel(self.chance.choice(self.machines), order)
        time.sleep(2)
        self.paying = False
        while waiting := [order.key for order in self.orders if not order.is_final]:
            if self.run.abandoned:
                self.broke("unanswered", waiting[:5])
                break
            time.sleep(0.2)
        self.over = True
        for caller in callers:
            caller.join()
        for machine in self.machines + [self.sibling] * bool(self.sibling):
            machine.kill()

    # ---- Judging

    def judge(self, entries):
        """`entries` are the journal's rows for this number and its sibling. Returns the rows for the record."""
        sent = {payment["amount"]: (order, payment) for order in self.orders for payment in order.payments}
        of_amount, heard, rows = collections.defaultdict(list), {}, []
        for entry in entries:
            of_amount[entry[5]].append(entry)
        for amount, found in of_amount.items():
            if amount not in sent or any(entry[3:5] != [sent[amount][1]["debit"], sent[amount][1]["credit"]] for entry in found):
                self.broke("invented transfer", found)
            elif len(found) > 1:
                self.broke("a key paid twice", f"{sent[amount][0].key}: {found}")
        for order, payment, said, done_us in self.finals:
            found = of_amount.get(payment["amount"], [])
            if said["status"] == "discarded":
                if found and not order.is_replaced:
                    self.broke("a discarded payment was paid", f"{order.key}: {said['id']}, {found}")
            elif not any([entry[0], entry[2], entry[6]] == [said["position"], said["id"], said.get("reason", "ok")] for entry in found):
                self.broke("a false verdict", f"{order.key}: {said}, but the journal has {found}")
            else:
                heard[said["position"]] = min(done_us, heard.get(said["position"], done_us))
        for payment, id, journal_size in self.voids:
            if any(int(entry[0]) < journal_size for entry in of_amount.get(payment["amount"], [])):
                self.broke("a receipt denies a payment", f"{id} is proved void, after {of_amount[payment['amount']]}")
        for position, gateway, id, debit, credit, amount, outcome in entries:
            sent_us = sent[amount][0].sent_us if amount in sent else 0
            answer = (heard[position], outcome, position) if position in heard else (None, "unknown", "")
            rows.append((sent_us, answer[0], gateway, "transfer", id, debit, credit, amount, *answer[1:], ""))
        return rows


class CarelessMember(threading.Thread):
    """Plays one episode after another, with the gateway numbers from `first` on. It needs two for each institution."""

    def __init__(self, run, seed, first, institutions):
        super().__init__(daemon=True)
        self.driver, self.seed, self.first, self.institutions = run, seed, first, institutions
        self.episodes, self.counts, self.ports = [], collections.Counter(), itertools.count(FIRST_PORT)

    def run(self):
        for index in range(self.institutions):
            if self.driver.ending or not self.driver.playing:
                break
            self.episodes.append(episode := Episode(self, self.first + index))
            mishaps = [self.driver.draw("mishap", MISHAPS, episode.chance) for _ in range(episode.chance.randint(1, 3))]
            episode.play(["kill", "move", "kill"] if index % 6 == 5 else mishaps)
            self.driver.say("gateway", episode.number, "went through", episode.story)

    def end(self):
        for episode in self.episodes:
            for machine in episode.machines + [episode.sibling] * bool(episode.sibling):
                machine.child.kill()

    def judge(self, journal, first_position):
        """Entries before `first_position` were made by `up --history`, before any gateway ran."""
        entries = collections.defaultdict(list)
        with open(journal) as lines:
            for entry in (line.rstrip().split(",") for line in lines):
                if (int(entry[1]) >= self.first or int(entry[5]) in UNNAMED_AMOUNTS) and int(entry[0]) >= first_position:
                    entries[(int(entry[1]) - self.first) % self.institutions].append(entry)
        return [row for index, episode in enumerate(self.episodes) for row in episode.judge(entries[index])]
