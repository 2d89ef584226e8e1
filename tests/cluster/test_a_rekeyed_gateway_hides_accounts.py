"""Commands find the owner of an account that was opened later, whichever other member has changed its key."""

from harness.machines import admin, make_key


def test_another_members_new_key_hides_no_account(cluster):
    first = int(cluster.json("open-account", "--count", cluster.shape.institutions, "--gateway", 1)["account"])
    # Member 0 is asked first about this one.
    account = first + -first % cluster.shape.institutions
    cluster.run("balance", account)
    admin("admit-gateway", "--dir", cluster.dir, "--gateway", cluster.shape.spare_gateway(0), "--institution", 0,
          "--public-key", make_key(cluster.home / "key"))
    done = cluster.run("balance", account, "--timeout", 10, check=False)
    assert done.returncode == 0, done.stderr
