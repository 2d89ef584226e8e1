"""The two programs that the tests run. KEELHOLD_BUILD names another build directory."""

import json
import os
import subprocess
from pathlib import Path

from .waiting import PATIENCE_S

ROOT = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("KEELHOLD_BUILD", ROOT / "build"))
KEELHOLD = BUILD / "bin" / "keelhold"
CHECKER = BUILD / "bin" / "keelhold-check"
WIDE_NUMBERS = {"account", "amount", "balance", "credit", "debit", "first_account", "from", "funded", "id", "money",
                "position", "serial", "to"}


def run(program, arguments, check, timeout_s=2 * PATIENCE_S, input=""):
    command = [str(program), *map(str, arguments)]
    result = subprocess.run(command, input=input, capture_output=True, text=True, timeout=timeout_s)
    is_incomplete_audit = command[1:2] == ["audit"] and result.returncode == 3
    if check and not is_incomplete_audit:
        assert result.returncode == 0, (
            f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def keelhold(*arguments, check=True, **options):
    return run(KEELHOLD, arguments, check, **options)


def from_json(text):
    """What a command printed with --json. Its 64-bit numbers must be strings, and are returned as ints."""
    def revive(fields):
        for name in WIDE_NUMBERS & fields.keys():
            assert not isinstance(fields[name], int), f"{name} is a JSON number, which can lose digits"
            if isinstance(fields[name], str) and fields[name].isdigit():
                fields[name] = int(fields[name])
        return fields

    return json.loads(text, object_hook=revive)


def check_records(journal, records, *flags, check=True):
    return run(CHECKER, [*flags, "--journal", journal, *records], check)
