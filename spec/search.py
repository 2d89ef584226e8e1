"""A breadth-first search of a small model, which prints what `check` reads."""

import sys
from collections.abc import Callable, Hashable, Iterator
from typing import TypeVar

State = TypeVar("State", bound=Hashable)


def holds(rule: str) -> bool:
    """False if the command line says BREAK_<rule>."""
    return f"BREAK_{rule}" not in sys.argv


def setting(name: str, default: int) -> int:
    """From NAME=NUMBER on the command line."""
    return next((int(word.partition("=")[2]) for word in sys.argv if word.startswith(f"{name}=")), default)


def search(first: State, steps: Callable[[State], Iterator[tuple[str, State]]], flaw: Callable[[State], str | None]) -> None:
    """Prints the assertion that fails or "holds", how many states were seen, and the shortest way to the failure."""
    came_from: dict[State, tuple[str, State] | None] = {first: None}
    queue = [first]
    for state in queue:
        if failed := flaw(state):
            way = []
            while step := came_from[state]:
                name, state = step
                way.append(name)
            print(failed, len(came_from), *reversed(way), sep="\n")
            return
        for name, after in steps(state):
            if after not in came_from:
                came_from[after] = name, state
                queue.append(after)
    print("holds", len(came_from), sep="\n")
