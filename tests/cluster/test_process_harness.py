"""The harness calls a process gone or paused only once that is true of all its threads."""

import subprocess
import sys

from harness import Process, paused, wait_until

OUTLIVES_ITS_FIRST_THREAD = """
import ctypes, sys, threading, time
threading.Thread(target=time.sleep, args=[600]).start()
print(flush=True)
sys.stdin.read()
ctypes.CDLL(None).pthread_exit(None)
"""


def test_a_process_lives_and_runs_while_any_thread_does(request):
    child = subprocess.Popen([sys.executable, "-c", OUTLIVES_ITS_FIRST_THREAD], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    request.addfinalizer(lambda: (child.kill(), child.wait()))
    process = Process.of(child.pid)
    child.stdout.readline()
    with paused([process]):
        assert process.thread_states() == {"T"}
    child.stdin.close()
    wait_until("its first thread has ended", lambda: not Process.of(child.pid))
    assert process.alive()
    process.kill()
    wait_until("it is gone", lambda: not process.alive())
