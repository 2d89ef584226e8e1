"""A real file system on a loop device, whose writes can fail and whose power can be cut."""

import ctypes
import fcntl
import os
import struct
import subprocess
from contextlib import contextmanager

from .waiting import wait_until

CLONE_FS, CLONE_NEWNS = 0x200, 0x20000
# As xfstests cuts the power: the file system stops at once, and writes neither its journal nor any data.
FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


@contextmanager
def own_mounts():
    """Moves this thread, and all that it starts, to a mount namespace of its own. Raises PermissionError without the right to.

    Otherwise the sandboxes of other tests would copy a mount, and keep its file system alive after a power cut."""
    libc = ctypes.CDLL(None, use_errno=True)
    directory = os.getcwd()
    with open("/proc/thread-self/ns/mnt") as usual:
        if libc.unshare(CLONE_NEWNS) != 0:
            raise OSError(ctypes.get_errno(), "cannot make a mount namespace")
        try:
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
            yield
        finally:
            # A thread cannot go back while it shares its root with threads that it has started since.
            assert libc.unshare(CLONE_FS) == 0 and libc.setns(usual.fileno(), CLONE_NEWNS) == 0
            os.chdir(directory)


class Drive:
    """An ext4 at `root`. It commits its journal only when something is synced, so a test does not depend on timing."""

    def __init__(self, directory, size=4 << 30):
        self.image, self.root = directory / "drive.ext4", directory / "drive"
        self._fails = False
        self.root.mkdir()
        with self.image.open("wb") as image:
            image.truncate(size)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0", self.image], check=True)

    def mount(self):
        return subprocess.run(["mount", "-o", "loop,commit=600", self.image, self.root]).returncode == 0

    def fail_writes(self, fails):
        subprocess.run(["chattr", "+i" if fails else "-i", self.image], check=True)
        self._fails = fails

    def cut_power(self, kill=lambda: None):
        """Drops what was not synced, and mounts the drive again. `kill` ends the processes that still use it."""
        directory = os.open(self.root, os.O_RDONLY | os.O_DIRECTORY)
        try:
            assert os.fstat(directory).st_dev != self.image.stat().st_dev, "this is not the test's own file system"
            fcntl.ioctl(directory, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(directory)
        kill()
        wait_until("it is unmounted", lambda: subprocess.run(["umount", self.root]).returncode == 0)
        assert self.mount()

    def remove(self):
        if self._fails:
            self.fail_writes(False)
        subprocess.run(["umount", "--lazy", self.root])
