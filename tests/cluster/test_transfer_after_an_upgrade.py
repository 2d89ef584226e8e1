"""`keelhold transfer` repeats nothing that the release 607c68a6 paid (W410)."""

import hashlib
import sqlite3
import struct
from contextlib import closing

from harness import PATIENCE_S
from harness.gateway import exported

BOOK = 4
FLAGS = ["--gateway", BOOK, "--timeout", PATIENCE_S]
OLD_UUID = "01900000-0000-7000-8000-000000000001"
TRANSFER = struct.Struct("<QQQQ16sQ")


def checksum(value):
    return int.from_bytes(hashlib.sha256(value).digest()[:8], "little")


def row_of(value):
    return value + struct.pack("<Q", checksum(value))


class Outbox:
    """Edits the release's file, and keeps its sums right."""

    def __init__(self, database):
        self.database = database

    def add_to_total(self, change):
        record = bytearray(self.database.execute("SELECT record FROM gateway").fetchone()[0][:-8])
        record[-24:-16] = struct.pack("<Q", (struct.unpack("<Q", record[-24:-16])[0] + change) % 2**64)
        self.database.execute("UPDATE gateway SET record = ?", [row_of(bytes(record))])

    def add_to_bucket(self, key, change):
        number = checksum(key) % 2**18
        row = self.database.execute("SELECT record FROM buckets WHERE number = ?", [number]).fetchone()
        before = struct.unpack("<IQ", row[0][:-8])[1] if row else 0
        after = struct.pack("<IQ", number, (before + change) % 2**64)
        self.database.execute("REPLACE INTO buckets VALUES (?, ?)", [number, row_of(after)])
        self.add_to_total(change)
        return number

    def rename(self, key, new_key):
        """Returns the key's last transfer. With no new key, it is dropped."""
        start = struct.pack("<I", len(key)) + key
        row = next(row for (row,) in self.database.execute("SELECT record FROM keys") if row.startswith(start))
        self.database.execute("DELETE FROM keys WHERE record = ?", [row])
        self.add_to_bucket(key, -checksum(row[:-8]))
        if new_key:
            value = struct.pack("<I", len(new_key)) + new_key + row[len(start):-8]
            self.database.execute("INSERT INTO keys VALUES (?, ?)", [self.add_to_bucket(new_key, checksum(value)), row_of(value)])
        return TRANSFER.unpack(row[-16 - TRANSFER.size:-16])

    def await_verdict(self, *transfer):
        """As a run of `transfer` leaves it, if it is killed."""
        value = TRANSFER.pack(*transfer)
        self.database.execute("INSERT INTO transfers VALUES (?, ?)", [transfer[0], row_of(value)])
        self.add_to_total(checksum(value))


def test_a_killed_run_and_an_old_key_are_not_paid_again(network, old_cluster):
    old = old_cluster("stopped")
    file = old.dir / "gateways" / f"outbox-{BOOK}.sqlite"
    with closing(sqlite3.connect(file)) as database, database:
        outbox = Outbox(database)
        paid = outbox.rename(b"settled", None)
        outbox.await_verdict(*paid)
        outbox.await_verdict(2**62, 0, 1, 77, bytes(16), 5)
        outbox.rename(b"declined", OLD_UUID.encode())
    old.upgrade()
    old.start()
    rows = exported(old.cluster)

    def transfer(*words):
        return old.cluster.json("transfer", *words, *FLAGS, check=False)

    again = [*paid[1:4], "--reference", paid[4].hex()]
    good = file.read_bytes()
    file.write_bytes(good.replace(b"CREATE TABLE pinned", b"CREATE TABLE pinnex"))
    assert "is damaged" in transfer(*again)["error"]
    file.unlink()
    assert "may have paid before" in transfer(0, 1, 1, "--id", OLD_UUID)["error"]
    file.write_bytes(good)
    earlier = transfer(*again)["earlier"]
    assert (int(earlier["id"]), earlier["outcome"]) == (paid[0], "ok")
    assert "at the HTTP gateway" in transfer(0, 1, 1, "--id", OLD_UUID)["error"]
    assert transfer(0, 1, 77, "--id", f"{2**62}-5")["outcome"] == "void"
    waiting = next(one for one in old.answers["keys"] if (one["gateway"], one["key"]) == (BOOK, "waiting"))
    assert "GET /v1/transfers/" in transfer(0, 1, 1, "--id", waiting["told"]["body"]["id"])["error"]
    assert exported(old.cluster) == rows
    assert transfer(0, 1, 77)["outcome"] == "ok", "it was never sent"
    assert transfer(*again)["outcome"] == "ok", "its verdict has now been told"
    assert len(exported(old.cluster)) == len(rows) + 2
