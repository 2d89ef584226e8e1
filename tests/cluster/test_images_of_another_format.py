"""No command approves programs that cannot read what this release stores."""

from harness.images import small_images
from test_upgrade_refuses import refused


def test_they_are_refused(network, old_cluster):
    old = old_cluster("2-upgraded")
    earlier = small_images(old.home / "earlier", "e")
    for program in earlier.glob("*/*.o"):
        program.write_bytes(program.read_bytes().replace(b"stores_format_3", b"stores_format_2"))
    assert "does not store format 3" in refused(old, "upgrade", "--dir", old.dir, "--images", earlier)
    old.upgrade("--images", small_images(old.home / "small", "v"))
    assert "does not store format 3" in old.cluster.run("up", "--detach", "--images", earlier, check=False).stderr
