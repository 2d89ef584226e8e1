"""What is done to a cluster during a run, and when."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import KEELHOLD, Process, paused, wait_until

from .stalls import stalled

OUTAGE_S = 3
# A little less than a predecessor drains for on the default schedule.
DRAIN_S = 2.95

ACTIONS = """\
kill-leader, pause-leader, cut-off-leader, kill-all, stop-quorum, kill-leader-in-handover,
stall:SECONDS:WHO, stall-seats:SECONDS:WHO, kill-doors:WHO, rebuild:WHO, attack:KIND:WHO, doors:KIND:WHO, steal:KIND, without:DEFENCE,
switch-attack:KIND:WHO, which ends the earlier attacks.
`stall` stops replicas and their wardens, and `stall-seats` all processes. `doors` is an attack that takes only doors.
WHO is `leader`, `follower` or seats joined by `+`. An attack on `leader` or `follower` takes f seats.
`steal` takes the keys of 150 more gateways, all of one institution."""


def needs_drill(action):
    return action.startswith(("attack:", "switch-attack:", "doors:", "steal:", "without:", "cut-off-leader"))


class Script:
    def __init__(self, cluster, honest_gateways):
        self.cluster, self.honest_gateways = cluster, honest_gateways
        self.hostile_seats = []
        self.events = []  # [seconds into the load, what happened]
        self._commands = []
        self._acts = 0  # of the attacks that have ended
        self._began = None

    def play(self, steps, bench, timeline):
        """Each step is (seconds, action). Bench writes its timeline from the first row that is due."""
        while bench.poll() is None and not (timeline.exists() and timeline.stat().st_size):
            time.sleep(0.01)
        self._began = time.monotonic() - 0.1
        with ThreadPoolExecutor(max(1, len(steps))) as pool:
            under_way = []
            for at_s, action in sorted(steps):
                time.sleep(max(0, self._began + at_s - time.monotonic()))
                if bench.poll() is None:
                    under_way.append(pool.submit(self.do, action))
            for step in under_way:
                step.result()

    def has_begun(self) -> bool:
        return self._began is not None

    def do(self, action):
        name, *arguments = action.split(":")
        getattr(self, "_do_" + name.replace("-", "_"))(*arguments)

    def stop(self):
        """Returns the number of hostile acts."""
        ended_early = [command.args for command in self._commands if command.poll() is not None]
        for command in self._commands:
            command.terminate()
        said = [command.communicate()[0] for command in self._commands]
        self._commands.clear()
        assert not ended_early, f"an attack ended early: {ended_early} {said}"
        self._acts += sum(json.loads(one).get("acts", 0) for one in said)
        return self._acts

    def _note(self, what):
        self.events.append([round(time.monotonic() - self._began, 2) if self._began else 0, what])

    def _keep_running(self, *arguments):
        command = [KEELHOLD, "attack", "--dir", self.cluster.dir, "--json", *map(str, arguments)]
        self._commands.append(subprocess.Popen(command, stdout=subprocess.PIPE))

    def _seats(self, who, count):
        if who not in ("leader", "follower"):
            return [int(seat) for seat in who.split("+")]
        first = self.cluster.leader() + (2 if who == "follower" else 0)
        return [(first + step) % self.cluster.replicas for step in range(count)]

    def _do_attack(self, kind, who, *flags):
        for seat in self._seats(who, self.cluster.f):
            self.hostile_seats.append(seat)
            self._keep_running("--seat", seat, "--persist", *flags, kind)
        self._note("attack")

    def _do_switch_attack(self, kind, who):
        self.stop()
        self._do_attack(kind, who)

    def _do_doors(self, kind, who):
        self._do_attack(kind, who, "--only-doors")

    def _do_kill_doors(self, who):
        seats = self._seats(who, self.cluster.f)
        for door in [Process.of(door["pid"]) for seat in self.cluster.seats() if seat["seat"] in seats for door in seat["doors"]]:
            if door:
                door.kill()
        self._note("fault")

    def _do_stall(self, seconds, who):
        """With their wardens, or those would simply replace them."""
        seats = self._seats(who, self.cluster.f + 1)
        pids = [seat[role] for seat in self.cluster.seats() if seat["seat"] in seats for role in ("warden_pid", "pid")]
        self._stall(filter(None, map(Process.of, pids)), seconds)

    def _do_stall_seats(self, seconds, who):
        self._stall(self.cluster.seat_processes(*self._seats(who, self.cluster.f)), seconds)

    def _stall(self, processes, seconds):
        with stalled(processes):
            self._note("fault")
            time.sleep(float(seconds))

    def _do_steal(self, kind):
        self._keep_running("--institution", 1, "--from-gateway", self.honest_gateways, kind)
        self._note("attack")

    def _do_without(self, defence):
        self._keep_running("--without", defence)

    def _do_rebuild(self, who):
        """`follower` is the honest one whose replica is oldest."""
        if who == "follower":
            status = self.cluster.status()
            spared = [status["leader"], *self.hostile_seats]
            honest = [seat for seat in status["seats"] if seat["seat"] not in spared]
            who = str(max(honest, key=lambda seat: seat["age_s"] or 0)["seat"])
        for seat in self._seats(who, 1):
            self.cluster.run("rebuild", "--seat", seat)
        self._note("rebuild")

    def _do_kill_leader(self):
        self.cluster.replica(self.cluster.leader()).kill()
        self._note("fault")

    def _do_pause_leader(self):
        self._pause([self.cluster.replica(self.cluster.leader())])

    def _do_cut_off_leader(self):
        """Its links stay up and carry nothing, and its warden sees no fault."""
        self.cluster.run("attack", "--seat", "leader", "silent")
        self._note("fault")

    def _do_kill_all(self):
        self.cluster.kill_everything()
        self._note("fault")
        self.cluster.up()

    def _do_stop_quorum(self):
        """With their wardens, or those would simply replace them."""
        seats = range(self.cluster.f + 1)
        self._pause([find(seat) for seat in seats for find in (self.cluster.warden, self.cluster.replica)])

    def _pause(self, processes):
        with paused(processes):
            self._note("fault")
            time.sleep(OUTAGE_S)

    def _do_kill_leader_in_handover(self):
        """Just before the handover is submitted, so that it and the leader change are under way together."""
        seat, = self._seats("follower", 1)
        self._do_rebuild(str(seat))
        wait_until("the predecessor drains", interval_s=0.02,
                   condition=lambda: (self.cluster.seat(seat)["rebuild"] or {}).get("step") == "draining")
        draining_since = time.monotonic()
        time.sleep(DRAIN_S - 0.2)
        leader = self.cluster.replica(self.cluster.leader())
        time.sleep(max(0, draining_since + DRAIN_S - 0.05 - time.monotonic()))
        leader.kill()
        self._note("fault")
