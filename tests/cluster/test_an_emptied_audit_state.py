"""The file of `audit --state` has lost all its bytes."""


def test_an_emptied_state_does_not_pass_for_none(cluster):
    state = cluster.home / "emptied.state"
    state.touch()
    assert "damaged" in cluster.json("audit", "--state", state, check=False)["error"]
