"""Signers that ask at the terminal or open their output, and keys that root makes for a packaged gateway."""

import os
import pty
import subprocess
import termios

import pytest
from harness import KEELHOLD, wait_until
from harness.machines import admin, make_key
from test_keys_in_an_hsm_and_a_folder import SIGNER, found_with_an_hsm, program

NOBODY = 65534


@pytest.fixture
def motion(scratch, monkeypatch):
    return found_with_an_hsm(scratch, monkeypatch)


def test_a_signer_may_open_its_standard_output(motion, scratch):
    signer = program(scratch / "signer", SIGNER)
    opening = program(scratch / "opening", f"#!/bin/sh\n{signer} 2>/dev/null | cat >/dev/stdout\n")
    assert admin("sign", motion, "--signer", opening)["operator"] == 0


def test_the_guides_signer_asks_for_the_pin_at_the_terminal(motion, scratch, request):
    signer = program(scratch / "signer", SIGNER.replace(" --pin env:PIN", ""))
    terminal, device = pty.openpty()
    run = subprocess.Popen([KEELHOLD, "admin", "sign", motion, "--signer", signer, "--json"],
                           stdin=device, stdout=subprocess.DEVNULL, stderr=device)
    for end in run.kill, lambda: os.close(terminal), lambda: os.close(device):
        request.addfinalizer(end)
    # What is typed before the echo is off is thrown away.
    wait_until("it asks for the PIN", lambda: run.poll() is not None or not termios.tcgetattr(device)[3] & termios.ECHO)
    os.write(terminal, b"123456\n")
    wait_until("it has signed", lambda: run.poll() is not None)
    assert admin("show", motion)["signatures_missing"] == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_a_packaged_gateway_gets_the_keys_that_root_makes_in_its_home(scratch):
    home, linked = (scratch / "keelhold-gateway" / name for name in "45")
    for folder in home, linked:
        folder.mkdir(parents=True)
        os.chown(folder, NOBODY, NOBODY)
    for name in "key", "envelope-keys/first":
        make_key(home / name)
    assert {file.stat().st_uid for file in home.rglob("*")} == {NOBODY}

    (roots := scratch / "roots").mkdir()
    (linked / "envelope-keys").symlink_to(roots)
    assert "error" in admin("make-key", linked / "envelope-keys" / "first", check=False)
    assert {file.stat().st_uid for file in (roots, *roots.iterdir())} == {0}
