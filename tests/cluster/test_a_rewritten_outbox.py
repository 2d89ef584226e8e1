"""SQLite's own tools write an outbox's tables in another order, and add tables of their own."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from test_old_keys import retry, saved_key, sibling_with, upgraded  # noqa: F401


@pytest.mark.soak
def test_a_vacuumed_analyzed_or_dumped_outbox_gives_the_old_answers(upgraded, new_gateway):  # noqa: F811
    old = upgraded("stopped")
    settled = saved_key(old, 4, "settled")
    copies = {name: old.home / f"copy-{name}" / "outbox-4.sqlite" for name in ("analyzed", "vacuumed", "dumped")}
    for copy in copies.values():
        copy.parent.mkdir()
    shutil.copyfile(old.dir / "gateways" / "outbox-4.sqlite", copies["analyzed"])
    with closing(sqlite3.connect(copies["analyzed"])) as outbox, closing(sqlite3.connect(copies["dumped"])) as dumped:
        dumped.executescript("\n".join(outbox.iterdump()))
        outbox.execute("VACUUM INTO ?", [str(copies["vacuumed"])])
        outbox.execute("ANALYZE")
    for name, copy in copies.items():
        assert retry(sibling_with(old, new_gateway, name, 0, copy), settled).body == settled["told"]["body"]
