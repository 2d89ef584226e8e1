"""Operators sign all that matters, and can withdraw what they have signed."""

import shutil

from harness import Cluster, keelhold
from harness.images import copy_images
from harness.machines import admin, make_key
from harness.programs import BUILD
from harness.waiting import holds_for, wait_until

FIRST_OF_TERM_2 = 2_000_000_001


def sign(motion, directory):
    for operator in (0, 1):
        admin("sign", motion, "--key", directory / "keys" / f"operator-{operator}")


def test_whoever_deploys_decides_nothing_that_the_founding_motion_does_not_show(new_cluster, scratch, request):
    trial = new_cluster(history="100KB", segment_bits=8)
    assert "INVENTED" in "".join(admin("show", trial.dir / "founding.motion")["text"])
    assert trial.json("audit")["invented"] > 0
    (scratch / "receipt").write_text(keelhold("receipt", "fetch", "--dir", trial.dir, "--position", 5).stdout)
    assert "INVENTED" in keelhold("receipt", "verify", scratch / "receipt", "--genesis", trial.dir / "genesis").stdout
    trial.down()

    cluster = Cluster(scratch)
    request.addfinalizer(cluster.destroy)
    with_history = (trial.dir / "cluster.toml").read_text()
    (scratch / "plan.toml").write_text(with_history.replace("history = 100000", "history = 0"))
    cluster.run("deploy", "--plan", scratch / "plan.toml")
    assert "INVENTED" not in "".join(admin("show", cluster.dir / "founding.motion")["text"])

    # In a trial the deployer can write the hosts' own directories. tests/unit/cluster/join_test.cpp has the usual case.
    # After the signing, the deployer changes the plan and a first disk.
    (cluster.dir / "cluster.toml").write_text(with_history)
    cluster.run("provision", *[word for host in (cluster.dir / "hosts").iterdir() for word in ("--host", host.name)])
    disk = "hosts/seat1-replica0/disks/0"
    shutil.copy(min((trial.dir / disk).glob("checkpoint-*")), cluster.dir / disk)

    cluster.up_without(1)
    wait_until("the planted disk is replaced", lambda: cluster.seat(1)["incarnation"] > 1)
    assert "is not what the genesis file gives a new disk" in cluster.log(1)
    # Once it had been leased, a crash would have been enough to get it resumed unchecked.
    leases = "".join(line for line in cluster.log(1).splitlines() if '"process":"replica"' in line and "leased for" in line)
    assert "incarnation 1," not in leases and "incarnation 2," in leases
    assert cluster.json("audit")["entries"] == 0


def test_every_kind_of_motion_can_be_withdrawn(cluster, scratch):
    def abandon(name, *command):
        admin(*command, "--dir", cluster.dir, "--propose", scratch / name)
        sign(scratch / name, cluster.dir)
        return scratch / name

    def withdraw(motion):
        return admin("withdraw", motion, "--dir", cluster.dir)

    def refusal(*command, directory=cluster.dir):
        return admin(*command, "--dir", directory, check=False).get("error", "")

    funding = abandon("funding", "fund", "--account", 3, "--amount", 255)
    assert withdraw(funding)["outcome"] == "withdrawn"
    assert "did nothing" in refusal("submit", funding)
    assert cluster.json("audit")["funded"] == 0

    copy_images(BUILD / "images", scratch / "bad", "unwanted-")
    images = abandon("images", "approve-images", "--images", scratch / "bad")
    assert withdraw(images)["version"] == 3
    assert "propose it again" in refusal("submit", images)
    wait_until("the hosts have the withdrawal", lambda: all("image list 3 is in force" in cluster.log(seat) for seat in range(4)))
    holds_for(2, "it is refused for the same reason", lambda: "propose it again" in refusal("submit", images))

    warden = abandon("warden", "replace-warden", "--seat", 2, "--public-key", make_key(scratch / "stolen"))
    assert withdraw(warden)["wardens"][0]["term"] == 2
    wait_until("the new warden's replica votes", lambda: (seat := cluster.seat(2))["voting"] and seat["incarnation"] >= FIRST_OF_TERM_2)
    assert "propose it again" in refusal("submit", warden)

    cluster.down()
    rival = scratch / "rival"
    cluster.run("recover", "--into", rival, "--plan", cluster.dir / "cluster.toml")
    assert refusal("show", rival / "founding.motion") == ""
    withdrawal = abandon("withdrawal", "withdraw", rival / "founding.motion")
    for directory in (cluster.dir, rival):
        admin("submit", withdrawal, "--dir", directory)
    assert "withdrawn" in refusal("show", rival / "founding.motion")
    assert "withdrawn" in keelhold("balance", "--dir", rival, 0, check=False).stderr
