"""Another date for the programs that a test starts, the sandboxed ones too. The machine's own clock is never set."""

import shutil
import struct
import subprocess
import time
from datetime import datetime
from pathlib import Path

SHIFT = Path("/etc/clock-shift")
SHIM = """
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*real)(clockid_t, struct timespec*);
static volatile long* shift_s;

__attribute__((constructor)) static void start(void) {
  if (real) return;
  real = dlsym(RTLD_NEXT, "clock_gettime");
  const int file = open(SHIFT, O_RDONLY);
  shift_s = mmap(0, sizeof *shift_s, PROT_READ, MAP_PRIVATE, file, 0);
  close(file);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  start();
  const int result = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += *shift_s;
  return result;
}
"""


class Clock:
    """It can be moved while programs run."""

    def __init__(self, file: Path) -> None:
        self.file = file
        file.write_bytes(bytes(8))

    def shift(self, seconds: int) -> None:
        with self.file.open("r+b") as opened:
            opened.write(struct.pack("q", seconds))

    def words(self) -> list[str]:
        """They run a command on this clock."""
        return ["unshare", "--mount", "sh", "-c", f'mount --bind {self.file} {SHIFT} && exec "$@"', "sh"]


def common_clock(scratch: Path, source: str = SHIM) -> Clock:
    """Only in a mount namespace of the test's own. Programs pass no environment on, so the loader's own list preloads the shift."""
    shim, bubblewrap, wrapper, changes, work = (scratch / name for name in ("shift.so", "bwrap", "wrapper", "etc", "etc-work"))
    subprocess.run(["clang-19", "-shared", "-fPIC", "-D_GNU_SOURCE", f'-DSHIFT="{SHIFT}"', "-xc", "-", "-o", shim],
                   input=source, text=True, check=True)
    shutil.copy("/usr/bin/bwrap", bubblewrap)
    wrapper.write_text(
        f'#!/bin/sh\nexec {bubblewrap} --ro-bind {shim} /shift.so --ro-bind {SHIFT} {SHIFT} --setenv LD_PRELOAD /shift.so "$@"\n')
    wrapper.chmod(0o755)
    changes.mkdir()
    work.mkdir()
    (changes / "ld.so.preload").write_text(f"{shim}\n")
    (changes / SHIFT.name).write_bytes(bytes(8))
    subprocess.run(["mount", "--bind", wrapper, "/usr/bin/bwrap"], check=True)
    subprocess.run(["mount", "-t", "overlay", "-o", f"lowerdir=/etc,upperdir={changes},workdir={work}", "none", "/etc"], check=True)
    return Clock(SHIFT)


def run_clocks_from(date: datetime, scratch: Path) -> None:
    common_clock(scratch).shift(round(date.timestamp() - time.time()))
