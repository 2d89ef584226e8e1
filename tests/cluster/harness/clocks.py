"""Another date for every program that a test starts, the sandboxed ones too. The machine's own clock is never set."""

import shutil
import subprocess
import time
from datetime import datetime
from pathlib import Path

SHIM = """
#include <dlfcn.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += SHIFT_S;
  return result;
}
"""


def run_clocks_from(date: datetime, scratch: Path) -> None:
    """Only in a mount namespace of the test's own. Programs pass no environment on, so the loader's own list preloads the shift."""
    shim, bubblewrap, wrapper, changes, work = (scratch / name for name in ("shift.so", "bwrap", "wrapper", "etc", "etc-work"))
    subprocess.run(["clang-19", "-shared", "-fPIC", "-D_GNU_SOURCE", f"-DSHIFT_S={round(date.timestamp() - time.time())}", "-xc", "-",
                    "-o", shim], input=SHIM, text=True, check=True)
    shutil.copy("/usr/bin/bwrap", bubblewrap)
    wrapper.write_text(f'#!/bin/sh\nexec {bubblewrap} --ro-bind {shim} /shift.so --setenv LD_PRELOAD /shift.so "$@"\n')
    wrapper.chmod(0o755)
    changes.mkdir()
    work.mkdir()
    (changes / "ld.so.preload").write_text(f"{shim}\n")
    subprocess.run(["mount", "--bind", wrapper, "/usr/bin/bwrap"], check=True)
    subprocess.run(["mount", "-t", "overlay", "-o", f"lowerdir=/etc,upperdir={changes},workdir={work}", "none", "/etc"], check=True)
