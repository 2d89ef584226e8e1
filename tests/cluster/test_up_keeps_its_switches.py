"""A later `up` keeps what an earlier one turned on, until it is told otherwise."""

import tomllib


def test_fresh_hosts_and_kill_first_stay_until_they_are_turned_off(new_cluster):
    cluster = new_cluster(fresh_hosts=True, kill_first=True)

    def after_up(*flags):
        cluster.down()
        cluster.run("up", "--detach", *flags)
        warden, plan = (tomllib.loads((cluster.dir / name).read_text()) for name in ("wardens/seat0/warden.toml", "cluster.toml"))
        return "recycler_key" in warden, plan.get("kill_first", False)

    assert after_up() == (True, True)
    assert after_up("--no-fresh-hosts", "--successor-first") == (False, False)
