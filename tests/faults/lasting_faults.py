"""Faults of deployed.py that no restart ends soon: machines that die for good, and outages of over five minutes."""
import time

import faults

LOSSES = ["dead_machines", "dead_spares"]
OUTAGE_S = 310, 330  # a warden gives a silent vault host up after 300


class LastingFaults:
    # ---- Dead machines, which are replaced at the round's end as docs/operator/replacing-a-seat.md says

    def dead_machines(self, seats):
        """Only for the suspects."""
        parts = ["seat", "agents", "warden", "replica host", "replica hosts", "vault host", "vault hosts", "door hosts", "some hosts"]
        return self.lose(self.hosts(seats, self.draw("dead machines", parts)))

    def dead_spares(self, _):
        """In every seat, one or two hosts that have only a witness's files."""
        spares = [self.hosts([seat], "spare hosts") for seat in self.seats]
        count = self.draw("dead spares", [1, 2])
        self.unwell |= set(self.seats)
        return self.lose([unit for units in spares for unit in self.chance.sample(units, min(count, len(units)))],
                         unless=lambda unit: any(any(disk.iterdir()) for disk in self.disks([unit])))

    def lose(self, units, unless=lambda unit: False):
        with self.briefly():
            self.take_down(units)
            dead = [unit for unit in units if not unless(unit)]
            for unit in dead:
                unit.held += 1
                self.machine(unit).destroy()
        self.counts["machines lost for good"] += len(dead)
        self.has_lost_machines |= bool(dead)
        self.undo.callback(self.replace, dead)
        return str([unit.name for unit in dead])

    def replace(self, dead):
        for unit in [unit for unit in dead if unit.kind != "warden"]:
            self.deployment.replace_host(self.machine(unit))
            unit.held -= 1
        for warden in self.hosts({unit.seat for unit in dead}, "warden"):
            if warden in dead:
                self.serves_again()
                self.deployment.replace_warden(self.machine(warden))
                warden.held -= 1
            else:
                self.deployment.name_hosts(self.machine(warden), "--keep-warden")
                self.restart([warden])
        self.restart([unit for unit in self.units if unit.kind == "console"])
        self.say("replaced", [unit.name for unit in dead])

    def restart(self, units):
        with self.briefly():
            self.take_down(units)

    def confirm_disks_if_due(self):
        """A dead machine may have had a replica's disk, or its witnesses'. The runbook then asks for the word of the others' owners."""
        super().confirm_disks_if_due()
        if self.has_lost_machines and len(self.restarted) > self.f:
            asking = {seat["seat"] for seat in self.status().get("seats", []) for alarm in seat.get("alarms", [])
                      if alarm["name"] == "seats_awaited" or "too few witnesses still have" in alarm["detail"]}
            self.confirm_disks(asking - set(self.hostile) if len(asking | set(self.suspects)) > self.f else ())

    # ---- Outages. Each hits every seat.

    def vaults_away(self, _):
        """The hosts on which vaults run."""
        return self.outlast(lambda: self.take_down(self.hosts(self.seats, "vault host")))

    def hosts_away(self, _):
        """All but the wardens."""
        return self.outlast(lambda: self.take_down(self.hosts(self.seats, "agents")))

    def parts_away(self, _):
        """Another part of each seat is down, frozen or cut off."""
        def begin():
            for seat in self.seats:
                fault = self.draw("way of an outage", ["crash", "freeze", "cut"])
                self.say("for minutes:", fault, [seat], getattr(self, fault)([seat]))
        return self.outlast(begin)

    def outlast(self, begin):
        seconds, name = self.chance.uniform(*OUTAGE_S), "outages of over five minutes"
        if self.counts[name] and time.time() + seconds > self.zero + faults.args.seconds - faults.args.calm:
            return "no time is left for that"
        begin()
        time.sleep(seconds)
        self.counts[name] += 1
        return f"for {seconds:.0f} s in all seats"
