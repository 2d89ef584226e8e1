"""Looking into a seat's store, and harming it. docs/internals/history.md has the names and the format."""

import shutil
import struct
from contextlib import suppress

from .waiting import wait_until

STORE_ALARMS = {"store_full", "store_failing", "store_incomplete", "segment_damaged", "history_lost"}


def alarmed(cluster, *names):
    return {seat["seat"] for seat in cluster.seats() if {alarm["name"] for alarm in seat["alarms"]} & set(names)}


def has_raised(cluster, seat, name):
    """By the log, since an alarm may end between two looks at `status`."""
    return f'"alarm":"{name}"' in cluster.log(seat)


def store_of(cluster, seat):
    return cluster.dir / "stores" / f"seat{seat}"


def vault_of(cluster, seat):
    """What `status` says of the vault that serves. During a rebuild that is the older of two."""
    def serving():
        return [vault for vault in cluster.seat(seat)["vaults"] if vault["pid"] and vault["serving"]]

    return min(wait_until(f"seat {seat}'s vault serves", serving), key=lambda vault: vault["incarnation"])


def files_in(store):
    """The journal's. Each seat stores checkpoints of its own."""
    return sorted(file for kind in ("segment", "page", "index") for file in store.glob(f"{kind}/*/*/*/*") if file.is_file())


def objects_in(store):
    """Each object's bytes, by its key."""
    return {str(file.relative_to(store)): file.read_bytes() for file in files_in(store)}


def holds_all(store, objects):
    with suppress(FileNotFoundError):
        return all((store / key).read_bytes() == contents for key, contents in objects.items())


def copies_of(store, number, kind="segment", level=0):
    """The first copy, and then each that a repair has added."""
    files = store.glob(f"{kind}/{level}/{number >> 16}/{number >> 8 & 255}/{number}-*")
    return sorted(files, key=lambda file: int(file.suffix[1:]))


def has_intact_copy(store, number, original, **kind):
    return any(file.read_bytes() == original for file in copies_of(store, number, **kind))


def overwrite(file, contents):
    file.chmod(0o644)
    with file.open("r+b") as opened:
        opened.write(contents)
        opened.truncate()
    file.chmod(0o444)


def flip_a_bit(file, segment_bits, chunk):
    """In the middle of that chunk of a segment. Returns what the file then holds."""
    chunks = 1 << segment_bits - min(8, segment_bits // 2)
    contents = bytearray(file.read_bytes())
    assert contents.startswith(b"KHOBJEC\1") and chunk < chunks
    label, root, offset, fence, parts = 26, 32, 4, 13, 2 * chunks + 1
    header = label + chunks * (root + fence) + parts * offset
    ends = header, *struct.unpack_from(f"<{parts}I", contents, label + chunks * root)
    assert ends[-1] == len(contents)
    contents[(ends[chunk] + ends[chunk + 1]) // 2] ^= 0x10
    overwrite(file, contents)
    return bytes(contents)


def empty(store):
    """Leaves its folders, which the writer may be using."""
    for file in files_in(store):
        file.unlink()


def tail_parts(store):
    return sorted(store.glob("piece/1/*/*/*"), key=lambda file: int(file.name.split("-")[0]))


def lose_tails(cluster):
    """As if the cluster had stopped before its vaults' next copy of the entries that are in no segment."""
    for tail in cluster.dir.glob("stores/*/piece/1"):
        shutil.rmtree(tail)


def lose_disks(cluster, *seats):
    """Their hosts' disks, and their stores."""
    for seat in seats:
        for disks in [*cluster.dir.glob(f"hosts/seat{seat}-*/disks"), *cluster.dir.glob(f"stores/seat{seat}")]:
            shutil.rmtree(disks)


def wait_until_history_is_complete(cluster):
    wait_until("every store is whole", lambda: all(seat["history_complete"] for seat in cluster.seats()))
