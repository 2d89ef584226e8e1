"""Looking at disks, and harming them."""

import hashlib
import os
import shutil
from contextlib import suppress
from pathlib import Path


def names_in(directory):
    try:
        return set(os.listdir(directory))
    except FileNotFoundError:
        return set()


def is_empty(directory):
    return not names_in(directory)


def contents_under(directory):
    """The mode of everything in it, and each file's digest."""
    return {str(path.relative_to(directory)): (path.stat().st_mode, path.is_file() and hashlib.sha256(path.read_bytes()).hexdigest())
            for path in Path(directory).rglob("*")}


def holds_nothing_from_before(directory, moment):
    with suppress(FileNotFoundError):
        return all(file.stat().st_mtime > moment for file in Path(directory).iterdir())


def empty(directory):
    shutil.rmtree(directory)
    Path(directory).mkdir()


def fill(directory):
    """Takes all the room on its file system, with the file that is returned."""
    ballast = Path(directory) / "ballast"
    with suppress(OSError), ballast.open("ab", buffering=0) as opened:
        while True:
            opened.write(bytes(4096))
    return ballast


def damage(directory, pattern):
    """Flips a bit a third of the way into what each matching file holds, leaving aside unused space."""
    files = {file: contents for file in Path(directory).glob(pattern) if (contents := file.read_bytes()).strip(b"\0")}
    assert files, f"nothing like {pattern} in {directory}"
    for file, contents in files.items():
        offset = len(contents.rstrip(b"\0")) // 3
        with file.open("r+b") as opened:
            opened.seek(offset)
            opened.write(bytes([contents[offset] ^ 0x10]))
    return list(files)
