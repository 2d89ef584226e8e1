"""A backup that cannot be restored fails its test, and `store verify` says where a restore would end."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

from harness import keelhold, stores, wait_until
from test_kept_stores_are_used_again import SEGMENT, lose_every_replica, pay, wait_until_a_checkpoint_is_stored
from test_restore import take_checkpoints_often


def test_a_backup_passes_only_if_it_can_be_restored(new_cluster, new_gateway):
    cluster = new_cluster(segment_bits=6, doors=0)
    take_checkpoints_often(cluster)
    pay(cluster, new_gateway, "kept", 4 * SEGMENT + 5)
    wait_until_a_checkpoint_is_stored(cluster)
    cluster.down()
    whole = shutil.copytree(stores.store_of(cluster, 0), cluster.home / "whole")
    public = public_files(cluster)
    examined = keelhold("recover", "--dir", public, "--examine", "--trust-seat", 0, "--store", f"0={whole}", "--json")
    end = json.loads(examined.stdout)["stores_end"]
    assert int(end["position"]) >= 4 * SEGMENT + 5

    def backup(name, harm):
        harm(copy := shutil.copytree(whole, cluster.home / name))
        return copy

    def spoil_pieces(store):
        for piece in store.glob("piece/*/*/*/*"):
            stores.overwrite(piece, piece.read_bytes()[:-9] + b"123456789")

    (empty := cluster.home / "empty").mkdir()
    flawed = {backup("holed", lambda store: stores.copies_of(store, 2)[0].unlink()): "GAP: segment 2 is missing",
              backup("cut", lambda store: stores.copies_of(store, 3)[0].unlink()): "GAP: segment 3 is missing",
              backup("flipped", lambda store: stores.flip_a_bit(stores.copies_of(store, 1)[0], 6, chunk=3)): "segment",
              backup("spoiled", spoil_pieces): "newest checkpoint cannot be restored",
              empty: "EMPTY"}

    def verify(store, *flags):
        return keelhold("store", "verify", store, "--dir", public, "--json", *flags, check=False)

    def audit(store):
        return cluster.run("audit", "--store", store, "--json", check=False)

    def assert_only_the_whole_one_passes(test):
        with ThreadPoolExecutor() as pool:
            for done, cause in zip(pool.map(test, flawed), flawed.values(), strict=True):
                said = json.loads(done.stdout)
                assert done.returncode == 1 and not said["ok"] and cause in said["error"]
        assert (done := test(whole)).returncode == 0
        return json.loads(done.stdout)

    said = assert_only_the_whole_one_passes(verify)
    assert end.items() <= said.items()
    assert json.loads(verify(cluster.home / "holed", "--accept-lost-history").stdout)["position"] == said["position"]
    cluster.up()
    said = assert_only_the_whole_one_passes(audit)
    assert (said["entries_from_store"], said["entries_from_cluster"]) == (4 * SEGMENT, said["entries"] - 4 * SEGMENT)


def test_a_backup_fails_without_its_segments_but_not_for_damage_that_a_restore_mends(new_cluster, new_gateway):
    def verify(store):
        return json.loads(keelhold("store", "verify", store, "--dir", cluster.dir, "--json").stdout)

    cluster = new_cluster(segment_bits=6, doors=0)
    wait_until("seat 0 has a checkpoint", lambda: any(vault["has_checkpoint"] for vault in cluster.seat(0)["vaults"]))
    bare = shutil.copytree(stores.store_of(cluster, 0) / "checkpoint", cluster.home / "bare" / "checkpoint").parent
    shutil.copytree(stores.store_of(cluster, 0) / "piece", bare / "piece")
    refusal = keelhold("store", "verify", bare, "--dir", cluster.dir, check=False)
    assert refusal.returncode == 1 and "NO ENTRY" in refusal.stderr
    pay(cluster, new_gateway, "kept", SEGMENT)
    assert "NO SEGMENT" in cluster.json("audit", "--store", bare, check=False).get("error", "")

    scratched = shutil.copytree(stores.store_of(cluster, 0) / "segment", cluster.home / "scratched" / "segment").parent
    intact = verify(scratched)
    (segment,) = stores.copies_of(scratched, 0)
    first, *middle, last = segment.read_bytes()
    stores.overwrite(segment, bytes([first ^ 1, *middle, last ^ 1]))
    assert verify(scratched) == intact and int(intact["position"]) == SEGMENT
    assert cluster.json("audit", "--store", scratched)["entries_from_store"] == SEGMENT
    cluster.down()
    lose_every_replica(cluster)
    stores.lose_disks(cluster, *range(4))
    scratched.rename(stores.store_of(cluster, 0))
    assert cluster.json("recover", "--trust-seat", 0)["journal_root"] == intact["journal_root"]


def public_files(cluster):
    """With no key, no host and no store."""
    (public := cluster.home / "public").mkdir()
    for name in "genesis", "gateway-public-keys", "cluster.toml":
        shutil.copy(cluster.dir / name, public)
    return public
