#!/usr/bin/python3
"""One run of the same transfers on three members of etcd, which bear one fault as four seats of Keelhold do."""

import os
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from common import free_ports, parser_for, report

HERE = Path(__file__).resolve().parent
LOAD = HERE.parents[1] / "build" / "bin" / "etcd-load"
MEMBERS = 3


def build_load():
    """From Debian's sources alone."""
    settings = {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode", "GOCACHE": str(LOAD.parents[1] / "go-cache")}
    subprocess.run(["go", "build", "-o", LOAD, HERE / "etcd_load.go"], env=os.environ | settings, check=True)


def start_members(members, home):
    urls = [f"http://127.0.0.1:{port}" for port in free_ports(2 * MEMBERS)]
    clients, peers = urls[:MEMBERS], urls[MEMBERS:]
    cluster = ",".join(f"m{index}={peer}" for index, peer in enumerate(peers))
    for index, (client, peer) in enumerate(zip(clients, peers)):
        member = members.enter_context(subprocess.Popen(
            ["etcd", f"--name=m{index}", f"--data-dir={home}/m{index}", f"--initial-cluster={cluster}",
             f"--listen-client-urls={client}", f"--advertise-client-urls={client}", f"--listen-peer-urls={peer}",
             f"--initial-advertise-peer-urls={peer}", f"--quota-backend-bytes={8 << 30}",
             "--logger=zap", "--log-level=error",
             "--experimental-backend-bbolt-freelist-type=map", "--snapshot-count=10000000"],
            env=os.environ | {"GOGC": "400"}))
        members.callback(member.kill)
    return clients


def main():
    parser = parser_for(__doc__)
    # Shows etcd at its best. Off, because a ledger must keep balances; turn it on for that upper bound. The figures are in
    # docs/performance.md, and no journal entry is about it.
    parser.add_argument("--puts", action="store_true", help="only record each transfer once, and keep no balances")
    options = parser.parse_args()
    build_load()
    with tempfile.TemporaryDirectory(prefix="keelhold-etcd-") as home, ExitStack() as members:
        flags = [f"-{name}={value}" for name, value in vars(options).items()]
        load = subprocess.run([LOAD, *flags, *start_members(members, home)], stdout=subprocess.PIPE, check=True)
        report(map(int, load.stdout.split()), options)


if __name__ == "__main__":
    main()
