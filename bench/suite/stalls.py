"""Stops processes for a while, as a busy host does."""

import random
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import Process  # type: ignore[import]

SHORTEST_S, LONGEST_S = 0.02, 0.1

# Stalls overlap, and the end of a short one must not end a long one.
_holds: Counter[Process] = Counter()
_lock = threading.Lock()


@contextmanager
def stalled(processes: Iterable[Process]) -> Iterator[None]:
    chosen = list(processes)
    with _lock:
        _holds.update(chosen)
        for process in chosen:
            process.pause()
    try:
        yield
    finally:
        with _lock:
            _holds.subtract(chosen)
            for process in chosen:
                if not _holds[process]:
                    process.resume()


@contextmanager
def stalling_hosts(agents: list[Process], mean_gap_s: float) -> Iterator[None]:
    """All that runs on each of these agents' hosts stops for 20 to 100 ms, at moments that are the same in every run."""
    ending = threading.Event()

    def stall_again_and_again(seed: int, agent: Process) -> None:
        draw = random.Random(seed)
        while not ending.wait(draw.expovariate(1 / mean_gap_s)):
            with stalled([agent, *agent.descendants()]):
                ending.wait(draw.uniform(SHORTEST_S, LONGEST_S))

    with ThreadPoolExecutor(max(1, len(agents))) as pool:
        hosts = [pool.submit(stall_again_and_again, seed, agent) for seed, agent in enumerate(agents)]
        try:
            yield
        finally:
            ending.set()
        for host in hosts:
            host.result()
