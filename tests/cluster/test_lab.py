"""The attacker, the load generator and the demo are in keelhold-lab, to which `keelhold` hands their commands."""

import json
import shutil

import pytest

from harness import keelhold
from harness.programs import BUILD, KEELHOLD, run

LAB = BUILD / "bin" / "keelhold-lab"
COMMANDS = ["attack", "bench", "demo"]


def functions_of(*files):
    """Those that one file defines. Inline functions and templates are weak symbols, and belong to nobody."""
    lines = run("nm", ["--defined-only", *files], True).stdout.splitlines()
    return {words[2] for words in map(str.split, lines) if words[1:2] == ["T"]} - {"main"}


@pytest.mark.parametrize("pattern", ["attack/**/*.a", "bench/*.a", "src/cli/lab/**/*.o"])
def test_the_warden_and_the_agent_hold_none_of_the_lab(pattern):
    functions = functions_of(*BUILD.glob(pattern))
    assert functions & functions_of(LAB)
    assert not functions & functions_of(KEELHOLD)


@pytest.mark.parametrize("command", COMMANDS)
def test_a_command_of_the_lab_reads_like_any_other(command):
    assert f"\n  {command} " in keelhold("--help").stdout
    text = keelhold(command, "--help").stdout
    assert f"Usage: keelhold {command} " in text and "--json" in text

    refused = keelhold(command, "--no-such-option", "--json", check=False)
    assert refused.returncode == 2 and len(refused.stderr.splitlines()) == 1
    assert "see --help" in json.loads(refused.stdout)["error"]


def test_a_missing_lab_is_named(scratch):
    alone = shutil.copy(KEELHOLD, scratch)
    refused = run(alone, ["bench", "--json"], check=False)
    assert refused.returncode == 1
    assert f"cannot run {scratch}/keelhold-lab" in json.loads(refused.stdout)["error"]
    assert run(alone, ["status", "--help"], check=True).stdout
