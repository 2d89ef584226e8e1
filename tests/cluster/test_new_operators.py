"""`recover` replaces an operator's key, on the word of enough keys that stay."""

from harness import keelhold
from harness.machines import Machines, admin, make_key


def test_only_operators_who_stay_can_sign_for_the_change(cluster, scratch, request):
    cluster.transfer(0, 1, 5)
    cluster.down()
    old = [cluster.dir / "keys" / f"operator-{index}" for index in range(3)]
    new = [scratch / f"newcomer-{index}" for index in range(2)]
    public = {file: make_key(file) for file in new} | {file: admin("show", file)["public_key"] for file in old}
    machines, plan, second = Machines(scratch / "fresh", request), scratch / "plan.toml", scratch / "second"
    office = [f"{name}_key = '{make_key(scratch / name)}'" for name in ("clerk", "console")]

    def recover(*operators):
        keys = f"operator_keys = {[public[file] for file in operators]}"
        plan.write_text("\n".join([keys, *office, "doors = 1", "door_bays = 2", *machines.plan]))
        return cluster.json("recover", "--into", second, "--plan", plan, check=False)

    def sign(file):
        return admin("sign", second / "founding.motion", "--key", file, "--dir", cluster.dir, check=False)

    assert "must keep 2 of the lost cluster's" in recover(old[0], *new)["error"]
    assert recover(*new, old[2], old[0])["signatures_missing"] == 2
    assert "not an operator's key" in sign(old[1])["error"]
    assert [sign(file)["signatures_missing"] for file in (*new, old[0], old[2])] == [2, 2, 1, 0]
    shown = keelhold("admin", "show", second / "founding.motion", "--dir", cluster.dir).stdout
    assert f"Key {public[old[1]]} is no operator's any more" in shown and "under OTHER operators" in shown
    assert all(f"Key {public[file]} is a new operator's" in shown for file in new)
