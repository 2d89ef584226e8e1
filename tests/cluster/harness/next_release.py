"""A made-up next release: this source with version 5 of the ledger, new fields in its messages, and a new field in a stored record.

The edits are also an example of each step in docs/internals/versions.md."""

import os
import re
import shutil
import subprocess

from .images import SEAT_GROUPS, copy_compilation
from .programs import BUILD, ROOT

NAME = "99.0.0"
HOME = BUILD / "next-release"
KEELHOLD = HOME / "build" / "bin" / "keelhold"
IMAGES = HOME / "images"


def _new_field(struct):
    """First in the struct would break its initialisers, so it is last there, and in the middle of most messages."""
    return rf"(?s)(struct {struct} \{{.*?\n)\}};", r"\1  Since<7, u64> added;\n};"


# For each file, patterns and what takes the place of each.
EDITS = {
    "src/protocol/clearing.hpp": [(r"(newest_ledger_version =) 4", r"\1 5")],
    "src/protocol/release.cpp": [(r"KEELHOLD_MAJOR, KEELHOLD_MINOR, KEELHOLD_PATCH", NAME.replace(".", ", "))],
    "src/audit/command_rules.cpp": [(r"(raised.version <=) 4", r"\1 5")],
    "src/protocol/recovery_messages.hpp": [_new_field("Standing")],
    "src/protocol/door_messages.hpp": [_new_field("Greeting")],
    "src/protocol/door_link_messages.hpp": [_new_field("BlockResults")],
    "src/protocol/witness_messages.hpp": [_new_field("StorePiece")],
    # It reaches `status` only through a replica, an agent and a warden that all know it.
    "src/protocol/control_messages.hpp": [_new_field("DiskReport")],
    "src/replica/replica.cpp": [(r"\n  report.unfit_seats =", r"\n  report.added = {7};\g<0>")],
    "src/cli/status.cpp": [(r'\{"executed",', r'{"added", report->disk.added.value}, \g<0>')],
    "src/warden/state.hpp": [(r"(?s)(struct WardenState \{.*?\n)\};", r"\1  Appended<u64> added;\n};")],
    "src/warden/warden.cpp": [(r"Time Warden::poll\(\) \{", r"""\g<0>
  if (const auto said = status().incumbent.replica; said && said->ledger.version >= 5) parts_->state.added = {7};""")],
}


def edited(name):
    text = (ROOT / name).read_text()
    for pattern, replacement in EDITS[name]:
        text, count = re.subn(pattern, replacement, text, count=1)
        assert count == 1, f"{name} has changed: rewrite `{pattern}` in harness/next_release.py"
    return text.encode()


def build():
    """A whole compilation, since common headers differ. Files that have not changed are not compiled again."""
    def command(*words, cwd=HOME):
        return subprocess.run(words, cwd=cwd, check=True)

    names = subprocess.check_output(["git", "ls-files"], cwd=ROOT, text=True).splitlines()
    for gone in {*HOME.glob("src/**/*.cpp")} - {HOME / name for name in names}:
        gone.unlink()
    for name in names:
        content, copy = edited(name) if name in EDITS else (ROOT / name).read_bytes(), HOME / name
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
            shutil.copymode(ROOT / name, copy)
    command("cmake", "--preset", "default")
    command("cmake", "--build", "build", "-j", str(min(os.cpu_count(), 8)), "--target", "keelhold", "image")
    shutil.rmtree(IMAGES, ignore_errors=True)
    for group in range(SEAT_GROUPS):
        copy_compilation(HOME / "build" / "images" / "clang", IMAGES / f"next{group}", group)
