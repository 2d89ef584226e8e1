#!/usr/bin/env python3
"""faults.py on a real deployment: every machine has its own directory, key and volumes, and every vault host its own store.
It takes that script's flags, but for --up and --power-cuts. --faults may also name those of lasting_faults.py and changing_files.py.

    deployed.py --out r1 --faults dead_machines,dead_spares,kill,crash --hosts 3,1,1     # the smallest plan
    deployed.py --out r2 --faults unmount,read_only,move_away,lose_store,lose_records,crash
    deployed.py --out r3 --faults vaults_away --period 960 --seconds 420

Before it orders a rebuild, which would hide a process that is stuck, every seat must vote, have a complete store and raise no alarm.
"""
import argparse
import sys
import time

import changing_files
import faults
import lasting_faults
from deployment import Deployment


class DeployedRun(lasting_faults.LastingFaults, changing_files.ChangingFiles, faults.Run):
    def __init__(self):
        if faults.args.up or faults.args.power_cuts:
            sys.exit("--up and --power-cuts are for faults.py")
        super().__init__()
        self.deployment = Deployment(self.dir, self.seats, faults.args.hosts)
        self.dir = self.deployment.office
        self.has_lost_machines, self.touched, self.may_lose = False, set(), False

    def found(self):
        args = faults.args
        settings = {name: getattr(args, name) for name in ("accounts", "institutions", "segment_bits", "doors")}
        settings |= {"opening_balance": 500_000, "rebuild_period": f"{args.period}s", "door_bays": 2, "drill": args.hostile != "no"}
        self.deployment.found(settings, self.gateways)
        for machine in self.deployment.machines.values():
            self.add_daemon(machine.config)
            # stranger.cjs looks for the public keys where `up` has the homes.
            (link := self.deployment.top / machine.home.relative_to(machine.dir)).parent.mkdir(exist_ok=True)
            link.symlink_to(machine.home)

    def machine(self, unit):
        return self.deployment.machines[unit.name]

    def disks(self, units):
        patterns = "hosts/*/disks/*", "stores/*/*/*/*/*"
        return [disk for unit in units for pattern in patterns for disk in self.machine(unit).dir.glob(pattern) if disk.is_dir()]

    def replace_warden(self, seats):
        return self.lose(self.hosts(seats[:1], "warden"))

    def play_round(self, time_left):
        self.may_lose = self.is_whole and self.chance.random() < 0.75
        return super().play_round(time_left)

    def draw(self, deck, cards, chance=None):
        """A loss is played only if it begins a round, in a cluster that is whole. So losses have a deck of their own."""
        if deck == "fault":
            losses, others = ([card for card in cards if (card in faults.LOSSES) == is_loss] for is_loss in (True, False))
            deck, cards = ("loss", losses) if losses and self.may_lose or not others else (deck, others)
            self.may_lose = False
        return super().draw(deck, cards, chance)

    def wait_until_whole(self, renewed=(), times=1):
        if renewed and not (super().wait_until_whole() and self.wait_for_stores()):
            return False
        is_whole = super().wait_until_whole(renewed, times)
        self.has_lost_machines &= not is_whole
        return is_whole

    def wait_for_stores(self):
        """By the files, and not by a vault's word: one store of each seat gets every segment that any store has now."""
        sealed = set(range(1 + max(max(machine.segments(), default=-1) for machine in self.deployment.machines.values())))
        deadline = time.monotonic() + faults.args.patience
        while short := [seat for seat in self.seats if not any(host.segments() >= sealed for host in self.deployment.of(seat, "vault"))]:
            if time.monotonic() > deadline:
                self.broke("not healed", f"no store of seats {short} has all {len(sealed)} segments")
                return False
            time.sleep(1)
        self.peaks["segments in a store of every seat"] = len(sealed)
        return True

    def end(self):
        super().end()
        for machine in self.deployment.machines.values():
            machine.unmount_all()


if __name__ == "__main__":
    for names in faults.LOSSES, faults.ON_SUSPECTS:
        names += lasting_faults.LOSSES + changing_files.LOSSES
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=lambda text: [int(count) for count in text.split(",")], default="4,2,2",
                        help="how many replica, vault and door hosts a seat has")
    faults.main(DeployedRun, parser)
