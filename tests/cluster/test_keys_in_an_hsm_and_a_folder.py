"""`admin sign --signer`, with the commands of docs/operator/hsm.md, and a plan's `key_folder`."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import keelhold
from harness.machines import admin, make_key
from harness.programs import ROOT

MAKE_KEY, SIGNER = re.findall(r"(?s)```sh\n(.*?)```", (ROOT / "docs" / "operator" / "hsm.md").read_text())
HOSTS = ["replica0", "replica1", "replica2", "vault0"]


def program(file: Path, text: str) -> Path:
    file.write_text(text)
    file.chmod(0o755)
    return file


def write_plan(home: Path) -> dict[str, str]:
    """With a folder beside it, whose keys it returns."""
    names = ["operator-0", "operator-1", "operator-2", "clerk", "console", "gateway-0", "gateway-1"]
    plan = ["accounts = 8", "institutions = 2", "key_folder = 'public'"]
    for seat in range(4):
        names += [f"seat{seat}", *(f"seat{seat}-{host}" for host in HOSTS)]
        at = [f"10.0.{seat}.{number}:7000" for number in range(1, 6)]
        plan += ["[[seat]]", f"warden = '{at[0]}'", f"replica_hosts = {at[1:4]}", f"vault_hosts = {at[4:]}"]
    (home / "plan.toml").write_text("\n".join(plan))
    (home / "public").mkdir()
    keys = {name: make_key(home / "secret" / name) for name in names}
    for name, key in keys.items():
        (home / "public" / f"{name}.pub").write_text(key + "\n")
    return keys


def deploy(home: Path, check: bool = True) -> subprocess.CompletedProcess:
    return keelhold("deploy", "--plan", home / "plan.toml", "--dir", home / "origin", check=check)


def found_with_an_hsm(scratch: Path, monkeypatch) -> Path:
    """Returns the founding, whose first operator's key is in the HSM."""
    write_plan(scratch)
    (scratch / "tokens").mkdir()
    (scratch / "softhsm.conf").write_text(f"directories.tokendir = {scratch / 'tokens'}\n")
    monkeypatch.setenv("SOFTHSM2_CONF", str(scratch / "softhsm.conf"))
    monkeypatch.setenv("PIN", "123456")
    subprocess.run(["sh", "-ec", MAKE_KEY], cwd=scratch / "public", check=True)
    deploy(scratch)
    return scratch / "origin" / "founding.motion"


def test_a_key_that_softhsm_made_signs_a_founding(scratch, monkeypatch):
    motion, signer = found_with_an_hsm(scratch, monkeypatch), program(scratch / "signer", SIGNER)
    unsigned = motion.read_bytes()

    # The longer message goes through a file, since pkcs11-tool signs whatever its first read returns.
    longer = f"(cat; echo) >{scratch / 'longer'}; {signer} <{scratch / 'longer'}"
    for script, words in [("exit 3", "exit status 3"), ("echo done", "wrote 5 bytes"), ("cat", "no operator's"),
                          (longer, "no operator's"), (f"PIN=654321 {signer}", "exit status"), ("yes", "exit status")]:
        said = keelhold("admin", "sign", motion, "--signer", program(scratch / "bad", f"#!/bin/sh\n{script}\n"), check=False)
        assert said.returncode == 1 and words in said.stderr and "FOUNDS" in said.stdout, script
    assert "no program" in admin("sign", motion, "--signer", scratch / "missing", check=False)["error"]
    assert "--signer" in admin("sign", motion, check=False)["error"]
    assert motion.read_bytes() == unsigned

    assert "Operator 0 has now signed" in keelhold("admin", "sign", motion, "--signer", signer).stdout
    in_hex = program(scratch / "in-hex", f"#!/bin/sh\n{signer} 2>/dev/null | od -An -v -tx1 | tr -d ' \\n'; echo\n")
    again = admin("sign", motion, "--signer", in_hex)
    assert (again["operator"], again["signatures_missing"]) == (0, 1)
    admin("sign", motion, "--key", scratch / "secret" / "operator-2")
    admin("submit", motion, "--dir", scratch / "origin")
    keelhold("join", "--from", scratch / "origin", "--dir", scratch / "office", "--cluster", again["cluster"])


def test_each_key_of_a_folder_gets_its_place_however_its_file_was_saved(scratch):
    keys, public = write_plan(scratch), scratch / "public"
    (public / "clerk.pub").write_text(f"\ufeff{keys['clerk']}\r\n\r\n")
    (public / "seat1.pub").write_text("  " + keys["seat1"])
    (public / "console.pub").rename(public / "console.txt")
    (public / ".DS_Store").write_bytes(b"\0")
    deploy(scratch)
    origin = scratch / "origin"
    assert (origin / "gateway-public-keys").read_bytes()[4:].hex() == keys["gateway-0"] + keys["gateway-1"]
    for operator in 0, 2:
        admin("sign", origin / "founding.motion", "--key", scratch / "secret" / f"operator-{operator}")
    cluster = admin("show", origin / "founding.motion")["cluster"]
    admin("submit", origin / "founding.motion", "--dir", origin)
    # A machine joins only if the founding names its key for its part.
    for name in keys:
        if name.startswith("seat"):
            file = scratch / "all" / (f"hosts/{name}/key" if "-" in name else f"wardens/{name}/key.new")
            file.parent.mkdir(parents=True)
            shutil.copy(scratch / "secret" / name, file)
    keelhold("join", "--from", origin, "--dir", scratch / "all", "--cluster", cluster)
    assert keys["console"] in (scratch / "all" / "wardens" / "seat0" / "warden.toml").read_text()


@pytest.mark.parametrize("script, words", [
    ("rm public/seat3-vault0.pub public/operator-1.pub", "lacks operator-1.pub, seat3-vault0.pub"),
    ("mv public/operator-2.pub public/operater-2.pub", 'no place: "operater-2"'),
    ("printf '\\377%.0s' $(seq 32) > public/clerk.pub", "the secret half"),
    ("iconv -t UTF-16 public/console.pub > public/clerk.pub", "save it as UTF-8"),
    ("cp public/clerk.pub public/clerk.txt", 'two files for "clerk"'),
    ("cp public/clerk.pub public/seat0.pub", "twice"),
    ("rm -r public", "cannot list"),
    ("sed -i '1i operators = 5' plan.toml", "must be 3"),
    ("echo '\nwarden_key = \"00\"' >> plan.toml", "must name no key itself")])
def test_a_folder_that_does_not_fit_the_plan_is_refused(scratch, script, words):
    write_plan(scratch)
    subprocess.run(["sh", "-ec", script], cwd=scratch, check=True)
    said = deploy(scratch, check=False)
    assert said.returncode == 1 and words in said.stderr
    assert not (scratch / "origin" / "genesis").exists()
