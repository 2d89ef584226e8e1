"""Motions that are signed, and then lie around."""

import itertools
from pathlib import Path

from .machines import admin, make_key

_numbers = itertools.count()


def new_key(cluster) -> tuple[Path, str]:
    file = cluster.home / f"key-{next(_numbers)}"
    return file, make_key(file)


def signed(cluster, *words, directory=None) -> Path:
    """By the root, whose keys are in the cluster's directory."""
    motion = cluster.home / f"motion-{next(_numbers)}"
    admin(*words, "--dir", directory or cluster.dir, "--propose", motion)
    admin("sign", motion, *(word for index in (0, 1) for word in ("--key", cluster.dir / "keys" / f"operator-{index}")))
    return motion


def attempt(cluster, *words, directory=None) -> dict:
    return admin(*words, "--dir", directory or cluster.dir, check=False)


def outcome(cluster, *words) -> str:
    said = attempt(cluster, *words)
    assert ("error" in said) != (said["outcome"] in ("ok", "already", "withdrawn")), said
    return said["outcome"]
