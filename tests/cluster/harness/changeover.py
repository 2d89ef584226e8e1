"""Cutting `recover` short while it swaps the clusters."""

import signal
import subprocess

from .programs import KEELHOLD


def kill_at_move(number, cluster, *flags):
    """As `recover` is about to move the first, second or third of the wardens, the images and the hosts."""
    command = ["strace", "-o", "/dev/null", "-e", "trace=rename", "-e", f"inject=rename:signal=KILL:when={number}"]
    for root in cluster.dir, cluster.home / "new/recovering":
        command += [word for part in ("wardens", "images", "hosts") for word in ("-P", root / part)]
    assert subprocess.run([*command, KEELHOLD, "recover", "--dir", cluster.dir, *flags], check=False).returncode == -signal.SIGKILL
