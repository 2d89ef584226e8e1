"""A cluster on many machines, which is founded and mended by the commands of docs/operator. Needs a mount namespace."""
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

ROLES = ["replica", "vault", "door"]


def keelhold(*words):
    done = subprocess.run(["keelhold", *map(str, words), "--json"], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{words[:2]} exited with {done.returncode}: {done.stdout} {done.stderr}")
    return json.loads(done.stdout)


def make_key(file):
    return keelhold("admin", "make-key", file)["public_key"]


def for_each(job, items):
    with ThreadPoolExecutor(4) as pool:
        return list(pool.map(job, items))


class Machine:
    """`dir` stands for its /var/lib/keelhold. It has the volumes that docs/operator/installing.md asks for."""

    def __init__(self, top, seat, role, index, address):
        self.seat, self.role, self.address = seat, role, address
        self.name = f"seat{seat}" if role == "warden" else f"seat{seat}-{role}{index}"
        self.dir, self.drives = top / "machines" / self.name, top / "drives" / self.name
        self.home = self.dir / ("wardens" if role == "warden" else "hosts") / self.name
        self.config = self.home / ("warden.toml" if role == "warden" else "agent.toml")
        self.volumes = {} if role == "warden" else {"home": self.home}
        if role == "vault":
            self.volumes |= {"witness": self.home / "witness", "store": self.dir / "stores" / f"seat{seat}"}

    def within(self, volume):
        """Its name, and those of the volumes that are mounted below it."""
        return [name for name, point in self.volumes.items() if point.is_relative_to(self.volumes[volume])]

    def mount(self, volumes):
        for name in volumes:
            for folder in self.drives / name, self.volumes[name]:
                folder.mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "--bind", self.drives / name, self.volumes[name]], check=True)

    def unmount(self, volume):
        subprocess.run(["umount", "--lazy", self.volumes[volume]], check=True)

    def unmount_all(self):
        for point in self.volumes.values():
            subprocess.run(["umount", "--lazy", "--quiet", point], stderr=subprocess.DEVNULL)

    def make_key(self):
        self.mount(self.volumes)
        return make_key(self.home / ("key.new" if self.role == "warden" else "key"))

    def destroy(self):
        self.unmount_all()
        for folder in self.dir, self.drives:
            shutil.rmtree(folder, ignore_errors=True)

    def segments(self):
        return {int(file.name.partition("-")[0]) for file in self.drives.glob("store/segment/*/*/*/*")}


class Deployment:
    """`office` has the clerk's, the console's, the gateways' and the operators' keys. `hosts` counts a seat's, for each of ROLES."""

    def __init__(self, top, seats, hosts):
        self.top, self.office, self.origin, self.machines = top, top / "office", top / "deployed", {}
        self.replaced = {}  # the option that names each replaced host's key
        for seat in seats:
            parts = [("warden", None)] + [(role, index) for role, count in zip(ROLES, hosts, strict=True) for index in range(count)]
            for number, part in enumerate(parts, 1):
                machine = Machine(top, seat, *part, f"127.9.{seat}.{number}:9000")
                self.machines[machine.name] = machine

    def of(self, seat, role):
        return [machine for machine in self.machines.values() if (machine.seat, machine.role) == (seat, role)]

    def found(self, settings, gateways):
        keys, files = self.office / "keys", [self.top / "gateway-keys" / str(number) for number in range(gateways)]
        plan = settings | {"operator_keys": [make_key(keys / f"operator-{index}") for index in range(3)],
                           "clerk_key": make_key(keys / "clerk"), "console_key": make_key(keys / "console"),
                           "gateway_keys": for_each(make_key, files)}
        (keys / "gateways").write_bytes(b"".join(file.read_bytes() for file in files))
        lines = [f"{name} = {json.dumps(value)}" for name, value in plan.items()]
        for warden in [machine for machine in self.machines.values() if machine.role == "warden"]:
            lines += ["[[seat]]", f"warden = '{warden.address}'", f"warden_key = '{warden.make_key()}'"]
            for role in ROLES:
                hosts = self.of(warden.seat, role)
                lines += [f"{role}_hosts = {[host.address for host in hosts]}", f"{role}_host_keys = {[host.make_key() for host in hosts]}"]
        (self.top / "plan.toml").write_text("\n".join(lines))
        keelhold("deploy", "--plan", self.top / "plan.toml", "--dir", self.origin)
        self.sign_and_submit(self.origin / "founding.motion", self.origin)
        self.id = keelhold("admin", "show", self.origin / "genesis")["cluster"]
        for_each(self.join, [self.office, *(machine.dir for machine in self.machines.values())])

    def sign_and_submit(self, motion, directory):
        for index in 2, 0:
            keelhold("admin", "sign", motion, "--key", self.office / "keys" / f"operator-{index}")
        keelhold("admin", "submit", motion, "--dir", directory)

    def join(self, directory, *flags):
        said = keelhold("join", "--from", self.origin, "--cluster", self.id, "--dir", directory, *flags)
        # Equal files are stored once, since every host has all the images.
        for file in directory.glob("images/*/*"):
            file.unlink()
            file.hardlink_to(self.origin / file.relative_to(directory))
        return said

    def replace_host(self, machine):
        machine.make_key()
        [self.replaced[machine]] = self.join(machine.dir, "--replacement")["hosts"]

    def name_hosts(self, warden, *flags):
        options = [word for host, option in self.replaced.items() if host.seat == warden.seat for word in ("--host", option)]
        keelhold("admin", "replace-seat", "--dir", warden.dir, "--seat", warden.seat, *options, *flags)
        self.hand_out(warden, warden.config)

    def replace_warden(self, warden):
        self.join(warden.dir)
        self.name_hosts(warden, "--propose", motion := warden.dir / "seat.motion")
        self.sign_and_submit(motion, warden.dir)
        self.hand_out(warden, warden.dir / "warden-list")

    def hand_out(self, machine, file):
        for directory in self.office, self.origin:
            (copy := directory / file.relative_to(machine.dir)).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(file, copy.with_suffix(".new")).rename(copy)
