#!/usr/bin/python3
"""Latency with every seat at a site of its own, on one machine. It needs root, and `cmake --build build --target trouble-tools`.

Prints bench's figures as JSON, and checks every answer. Gateways are near every seat. Flags that this does not know go to `keelhold up`.
To compare releases, run it for each in turn, with KEELHOLD_BUILD naming that release's build directory, and
KEELHOLD_TOOLS this checkout's.
"""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

from trial import check

from harness import KEELHOLD, Shape  # type: ignore[import]
from harness.trouble import TroubledCluster  # type: ignore[import]
from storm.network import own_network  # type: ignore[import]

# Replicas derive their timeouts from the delay, and take about a second to measure it.
SETTLE_S = 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--round-trip-ms", type=int, default=20)
    parser.add_argument("--loss", type=float, default=0, help="the share of packets between seats that is lost, such as 0.01")
    parser.add_argument("--accounts", type=int, default=2_000_000)
    parser.add_argument("--gateways", type=int, default=6000)
    parser.add_argument("--rate", type=int, default=30_000)
    parser.add_argument("--seconds", type=int, default=20)
    options, for_up = parser.parse_known_args()
    shape = Shape(options.accounts, options.gateways, 40, opening_balance=1_000_000)
    with own_network(), tempfile.TemporaryDirectory(prefix="keelhold-sites-") as home:
        # Like Debian's default, cubic, it halves its rate at a loss. No other such can be a namespace's default.
        Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("reno")
        record = Path(home, "record")
        cluster = TroubledCluster(Path(home), sites=True, shape=shape, replicas=options.replicas)
        try:
            cluster.up(*for_up)
            cluster.set_network(options.round_trip_ms, options.loss)
            time.sleep(SETTLE_S)
            flags = [f"--{name}={getattr(options, name)}" for name in ("rate", "seconds", "gateways")]
            subprocess.run([KEELHOLD, "bench", "--dir", cluster.dir, "--json", "--record", record, *flags], check=True)
            cluster.set_network(0)
            check(cluster, record)  # type: ignore[no-untyped-call]
        finally:
            cluster.destroy()


if __name__ == "__main__":
    main()
