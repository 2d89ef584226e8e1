"""The two programs that the tests run. KEELHOLD_BUILD names another build directory."""

import os
import subprocess
from pathlib import Path

from .waiting import PATIENCE_S

ROOT = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("KEELHOLD_BUILD", ROOT / "build"))
KEELHOLD = BUILD / "bin" / "keelhold"
CHECKER = BUILD / "bin" / "keelhold-check"


def run(program, arguments, check, timeout_s=2 * PATIENCE_S, input=""):
    command = [str(program), *map(str, arguments)]
    result = subprocess.run(command, input=input, capture_output=True, text=True, timeout=timeout_s)
    if check:
        assert result.returncode == 0, (
            f"{' '.join(command)} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def keelhold(*arguments, check=True, **options):
    return run(KEELHOLD, arguments, check, **options)


def check_records(journal, records, *flags, check=True):
    return run(CHECKER, [*flags, "--journal", journal, *records], check)
