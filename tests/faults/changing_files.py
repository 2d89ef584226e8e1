"""Faults of deployed.py: mounts and files change under the running processes. All but the losses are undone at the round's end."""
import shutil
import subprocess
import time

LOSSES = ["lose_store", "lose_records"]


class ChangingFiles:
    def touch(self, units, may_exit):
        """Those that nothing else has changed in this round. A daemon cannot start without some of its files."""
        def untouch(unit):
            self.touched.remove(unit)
            unit.may_exit_until = time.monotonic() + 5 if may_exit else unit.may_exit_until
        found = [unit for unit in units if unit not in self.touched and self.machine(unit).config.exists()]
        for unit in found:
            self.touched.add(unit)
            unit.may_exit_until = float("inf") if may_exit else unit.may_exit_until
            self.undo.callback(untouch, unit)
        self.counts["machines whose files changed"] += len(found)
        return [self.machine(unit) for unit in found]

    def some_volumes(self, seats, deck):
        volume, part = self.draw(deck, [("store", "vault host"), ("store", "vault hosts"), ("witness", "vault hosts"),
                                        ("home", "replica host"), ("home", "spare hosts"), ("home", "vault host"), ("home", "door host")])
        return volume, self.touch(self.hosts(seats, part), may_exit=volume == "home")

    def unmount(self, seats):
        """An empty mount point is left, which can be written."""
        volume, machines = self.some_volumes(seats, "unmount")
        for machine in machines:
            machine.unmount(volume)
            self.undo.callback(machine.mount, machine.within(volume))
        return f"{volume} of {[machine.name for machine in machines]}"

    def read_only(self, seats):
        volume, machines = self.some_volumes(seats, "read only")
        for machine in machines:
            subprocess.run(["mount", "--rbind", "-o", "ro", machine.volumes[volume], machine.volumes[volume]], check=True)
            self.undo.callback(machine.unmount, volume)
        return f"{volume} of {[machine.name for machine in machines]}"

    def move_away(self, seats):
        name = self.draw("moved", ["images", "genesis", "config"])
        machines = self.touch(self.hosts(seats, part := self.host_part("move away")), may_exit=True)
        for path in [machine.config if name == "config" else machine.dir / name for machine in machines]:
            if path.exists():
                self.undo.callback(path.rename(path.with_suffix(".moved")).rename, path)
        return f"{name} of {part}"

    def lose_store(self, seats):
        """Only for the suspects. See "A lost store" in docs/operator/stores.md."""
        how = self.draw("lost store", ["a new volume", "emptied", "without its segments"])
        for machine in self.touch(self.hosts(seats, "vault hosts"), may_exit=False):
            drive = machine.drives / "store"
            if how == "a new volume":
                machine.unmount("store")
                shutil.rmtree(drive.rename(drive.with_suffix(".lost")), ignore_errors=True)
                self.undo.callback(machine.mount, ["store"])
            else:
                for folder in list(drive.glob("*" if how == "emptied" else "segment")):
                    shutil.rmtree(folder, ignore_errors=True)
        return how

    def lose_records(self, seats):
        """Only for the suspects: what a warden, an agent or a witness has recorded is deleted while it runs."""
        pattern = self.draw("lost record", ["state", "warden-record", "witness/copy-*", "store-in-use"])
        for machine in self.touch(self.hosts(seats), may_exit=False):
            for file in list(machine.home.glob(pattern)):
                file.unlink(missing_ok=True)
        return pattern
