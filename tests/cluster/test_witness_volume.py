"""W710: a witness whose volume is away confirms nothing into the mount point."""

import subprocess

from harness import wait_until


def test_a_witness_waits_for_its_volume(mounts, cluster, request):
    def details():
        return " ".join(alarm["detail"] for alarm in cluster.seat(1)["alarms"] if alarm["name"] == "witness_down")

    cluster.down()
    place = cluster.dir / "hosts/seat1-vault0/witness"
    volume = place.rename(cluster.home / "volume")
    place.mkdir()
    request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", place]))
    subprocess.run(["mount", "--bind", volume, place], check=True)
    (place / "lock").unlink(missing_ok=True)
    cluster.up()
    wait_until("the witness runs on its volume", (place / "lock").exists)

    subprocess.run(["umount", "--lazy", place], check=True)
    wait_until("it has reacted", lambda: any(place.iterdir()) or (
        "seat1-vault0" in details() and f"nothing is mounted at {place}" in cluster.log(1)))
    assert not any(place.iterdir())

    subprocess.run(["mount", "--bind", volume, place], check=True)
    wait_until("it serves again", lambda: not details())
