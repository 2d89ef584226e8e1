"""A cluster whose disks can be slow, whose seats can be far apart or lose packets, and whose machines can lose power."""

import os
import re
import signal
import subprocess
import sys
import threading
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from .cluster import Cluster
from .processes import Process, families
from .programs import BUILD
from .waiting import wait_until

# In place of a sync's milliseconds.
FOR_EVER = -1
# This checkout's build, also where KEELHOLD_BUILD names an older release that lacks these tools.
TOOLS = Path(os.environ.get("KEELHOLD_TOOLS", BUILD))


def _run(*command, script=None):
    subprocess.run(command, input=script, text=True, check=True)


def _tell(tool, *values):
    print(*values, file=tool.stdin, flush=True)


class Machine:
    """A warden or an agent, started again whenever it ends, as systemd would."""

    def __init__(self, config, program):
        self.config, self.home = config, config.parent
        self.seat = int(re.match(r"seat(\d+)", self.home.name)[1])
        self.address = re.search(r'^listen = "([\d.]+)', config.read_text(), re.M)[1]
        self.child, self.is_on, self.program = None, False, program

    def keep_running(self, logs):
        if not self.is_on or self.child and self.child.poll() is None:
            return
        environment = {"PATH": os.environ["PATH"], "LD_PRELOAD": str(TOOLS / "tests/libown_address.so"), "OWN_ADDRESS": self.address}
        with (logs / f"seat{self.seat}.log").open("a") as log:
            if self.child:
                print(f"{self.home.name} ended by itself with {self.child.returncode}", file=log, flush=True)
            self.child = subprocess.Popen([self.program, self.config.stem, "--config", self.config], env=environment,
                                          stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)


class TroubledCluster(Cluster):
    """Runs as on separate machines, so `status` has no pids. It needs a network and a mount namespace of its own.

    slow_disks lists the seats whose syncs can be slowed, and sites=True allows set_network()."""

    def __init__(self, home, slow_disks=(), sites=False, **flags):
        super().__init__(home, **flags)
        self._disks, self._has_sites, self._links = {seat: [] for seat in slow_disks}, sites, []
        self._machines, self._lock, self._ending, self._tools = [], threading.Lock(), threading.Event(), ExitStack()

    def create(self, *more_flags):
        super().up(*more_flags)
        self.down()

    def up(self, *more_flags):
        self.create(*more_flags)
        plan = self.dir / "cluster.toml"
        plan.write_text(re.sub(r"one_machine = \w+", "one_machine = false", plan.read_text()))
        self._machines = [Machine(config, self.program)
                          for config in [*self.dir.glob("wardens/*/warden.toml"), *self.dir.glob("hosts/*/agent.toml")]]
        self._mount_slow_disks()
        if self._has_sites:
            self._lay_out_sites()
        for machine in self._machines:
            machine.is_on = True
        threading.Thread(target=self._supervise, daemon=True).start()
        self.wait_until_whole()

    def wait_until_whole(self):
        """Every seat that has power."""
        on = {machine.seat for machine in self._machines if machine.is_on}
        wait_until("every seat serves", lambda: on <= {
            seat["seat"] for seat in self.seats()
            if seat.get("voting") and seat["history_complete"] and (seat["doors_serving"] or self._flags.get("doors") == 0)})

    def status(self):
        return self.json("status", check=False)

    def processes(self):
        return self.seat_processes(*range(self.replicas)) | super().processes()

    def seat_processes(self, *seats):
        return families(child.pid for machine in self._of(seats) if (child := machine.child) and child.returncode is None)

    def playing(self, seat, role):
        """The seat's processes of that role: replica, door, vault or witness."""
        return [process for process in self.seat_processes(seat) if process.program() == f"keelhold-{role}"]

    def replica(self, seat):
        return min(wait_until(f"seat {seat} has a replica", lambda: self.playing(seat, "replica")), key=lambda one: one.start_ticks)

    @contextmanager
    def slow_syncs(self, seats, milliseconds):
        """Every sync on every host of these seats takes that much longer."""
        disks = [disk for seat in seats for disk in self._disks[seat]]
        for disk in disks:
            _tell(disk, milliseconds)
        try:
            yield
        finally:
            for disk in disks:
                _tell(disk, 0)

    def set_network(self, round_trip_ms, loss=0.0, seats=None):
        """For all that goes from seat to seat, or only what these seats send. Gateways stay near every seat."""
        for seat in range(self.replicas) if seats is None else seats:
            _tell(self._links[seat], round_trip_ms // 2, loss)

    @contextmanager
    def starved(self, seat, rivals):
        """All of the seat's processes share one core with that many busy loops."""
        cores = os.sched_getaffinity(0)
        spin = "import select, sys\nwhile not select.select([sys.stdin], [], [], 0)[0]: pass"
        with ExitStack() as loops:
            for _ in range(rivals):
                loops.enter_context(subprocess.Popen(["taskset", "-c", str(max(cores)), sys.executable, "-c", spin],
                                                     stdin=subprocess.PIPE, start_new_session=True))
            self._pin(seat, {max(cores)})
            loops.callback(self._pin, seat, cores)
            yield

    def power_off(self, *seats):
        """No peer is told, since the seats' packets are dropped first. What was written stays on the disks."""
        for seat in seats:
            self._add_rules(f"off{seat}", "filter hook input", [f"ip {end} {self._addresses([seat])} drop" for end in ("saddr", "daddr")])
        with self._lock:
            processes = self.seat_processes(*seats)
            for act in Process.pause, Process.kill:
                for process in processes:
                    act(process)
            for machine in self._of(seats):
                if machine.child:
                    machine.child.wait()
                machine.child, machine.is_on = None, False

    def power_on(self, *seats):
        for seat in seats:
            _run("nft", "delete", "table", "ip", f"off{seat}")
        for machine in self._of(seats):
            machine.is_on = True

    def restart_with(self, seat, program):
        """As `systemctl restart` would, once another release is installed on the seat's machines."""
        with self._lock:
            processes = self.seat_processes(seat)
            # A unit's main process is told first. An agent that saw its replica end would report a crash.
            mains = {machine.child.pid for machine in self._of([seat])}
            for process in sorted(processes, key=lambda one: one.pid not in mains):
                process.signal(signal.SIGTERM)
            wait_until("they have ended", lambda: not any(process.alive() for process in processes), interval_s=0.01)
            for machine in self._of([seat]):
                machine.child.wait()
                machine.child, machine.program = None, program

    def destroy(self):
        with self._lock:
            self._ending.set()
        with self._tools:
            super().destroy()

    def _of(self, seats):
        return [machine for machine in self._machines if machine.seat in seats]

    def _addresses(self, seats):
        return "{ " + ", ".join(machine.address for machine in self._of(seats)) + " }"

    def _add_rules(self, table, kind, rules):
        _run("nft", "-f", "-", script="\n".join([f"table ip {table} {{ chain only {{ type {kind} priority 0;", *rules, "}", "}"]))

    def _pin(self, seat, cores):
        for process in self.seat_processes(seat):
            with suppress(OSError):
                for thread in os.listdir(f"/proc/{process.pid}/task"):
                    os.sched_setaffinity(int(thread), cores)

    def _supervise(self):
        while not self._ending.wait(0.1):
            with self._lock:
                for machine in () if self._ending.is_set() else self._machines:
                    machine.keep_running(self.dir / "logs")

    def _start_tool(self, name, *arguments):
        """It ends when its input closes."""
        return self._tools.enter_context(subprocess.Popen([TOOLS / "bin" / name, *arguments], stdin=subprocess.PIPE, text=True))

    def _mount_slow_disks(self):
        for machine in self._of(self._disks):
            self._disks[machine.seat].append(self._start_tool("keelhold-slow-disk", machine.home))
            wait_until("the slow disk is mounted", machine.home.is_mount, interval_s=0.01)
            self._tools.callback(_run, "umount", "--lazy", machine.home)

    def _lay_out_sites(self):
        """What one seat sends to another goes through a device of the sender's, in packets of 1,500 bytes."""
        seats = set(range(self.replicas))
        for seat in sorted(seats):
            _run("ip", "-batch", "-", script=f"""tuntap add site{seat} mode tun
                 link set site{seat} up mtu 1500 txqueuelen 20000
                 route add 127.0.0.0/8 dev site{seat} table {100 + seat}
                 rule add pref 1 iif lo fwmark {seat + 1} lookup {100 + seat}""")
            for device in "all", f"site{seat}":
                for setting, value in ("route_localnet", 1), ("accept_local", 1), ("rp_filter", 0):
                    Path(f"/proc/sys/net/ipv4/conf/{device}/{setting}").write_text(str(value))
            self._links.append(self._start_tool("keelhold-delay", f"site{seat}", "0"))
        _run("ip", "-batch", "-", script="link set lo mtu 1500\nrule add pref 4 lookup local\nrule del pref 0")
        self._add_rules("sites", "route hook output", [
            f"ip saddr {self._addresses([seat])} ip daddr {self._addresses(seats - {seat})} meta mark set {seat + 1}" for seat in seats])
