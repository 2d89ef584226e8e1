"""Runs a seat's replicas slowly, as a host does that withholds a share of their cores."""

import multiprocessing
import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.synchronize import Event

from harness import Process  # type: ignore[import]

CYCLE_S = 0.008
CYCLES_PER_SEARCH = 32


def _signal_all(descriptors: list[int], number: int) -> None:
    for descriptor in descriptors:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, number)


def _stop_and_resume(agents: list[Process], speed: float, ending: Event, parent: int) -> None:
    # Or a busy machine would lengthen the stops.
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    while not ending.is_set() and os.getppid() == parent:
        replicas = []
        for process in (one for agent in agents for one in agent.descendants()):
            if process.program() == "keelhold-replica":
                with suppress(ProcessLookupError):
                    replicas.append(os.pidfd_open(process.pid))
        for _ in range(CYCLES_PER_SEARCH):
            for number, into_cycle_s in (signal.SIGSTOP, 0), (signal.SIGCONT, (1 - speed) * CYCLE_S):
                time.sleep((into_cycle_s - time.monotonic()) % CYCLE_S)
                _signal_all(replicas, number)
        for descriptor in replicas:
            os.close(descriptor)


@contextmanager
def slowed(agents: list[Process], speed: float) -> Iterator[None]:
    """Every replica that these agents run, now or later, runs for only this share of each 8 ms."""
    context = multiprocessing.get_context("fork")
    ending = context.Event()
    # A thread would wait for the interpreter's lock.
    stopper = context.Process(target=_stop_and_resume, args=(agents, speed, ending, os.getpid()))
    stopper.start()
    try:
        yield
    finally:
        ending.set()
        stopper.join()
    assert stopper.exitcode == 0, "the replicas were not slowed"
