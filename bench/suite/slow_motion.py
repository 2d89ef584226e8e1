"""A cluster whose clocks run slower, so that a few cores carry a load that needs many."""

import ctypes
import struct
import subprocess
import time
from pathlib import Path

from harness.clocks import common_clock  # type: ignore[import]

CLONE_NEWNS = 0x20000
NEVER = 2**62
# So that no process has read a time that the change would take back.
NOTICE_NS = 20_000_000


class SlowMotion:
    """For the programs that this process starts from now on. Its own clock is not slowed."""

    def __init__(self, scratch: Path, slowdown: int) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
            raise OSError(ctypes.get_errno(), "cannot make a mount namespace")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        source = f"#define SLOWDOWN {slowdown}\n" + Path(__file__).with_suffix(".c").read_text()
        self._plan: Path = common_clock(scratch, source).file
        self._plan.write_bytes(struct.pack("3q", NEVER, NEVER, time.time_ns() - time.monotonic_ns()))

    def begin(self) -> None:
        self._set_moment(0)

    def end(self) -> None:
        self._set_moment(1)

    def _set_moment(self, index: int) -> None:
        with self._plan.open("r+b") as plan:
            plan.seek(index * struct.calcsize("q"))
            plan.write(struct.pack("q", time.monotonic_ns() + NOTICE_NS))
