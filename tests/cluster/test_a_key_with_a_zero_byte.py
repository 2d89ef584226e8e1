"""T660: what a command says of a key that is given as a motion does not depend on the key's bytes."""

import pytest

from harness.machines import admin


@pytest.mark.parametrize("secret", [bytes(range(1, 33)), bytes(range(32)), bytes(range(31, -1, -1))], ids=["none", "first", "last"])
def test_a_key_is_no_motion_and_must_not_be_saved_as_text(scratch, secret):
    key = scratch / "key"
    key.write_bytes(secret)
    key.chmod(0o600)
    error = admin("sign", key, "--key", key, check=False)["error"]
    assert "not a motion" in error and "save it" not in error
    assert key.read_bytes() == secret
