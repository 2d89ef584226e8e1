"""scripts/lint finds a planted fault of each kind, in a copy of the tree that has no git."""

import shutil
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[1]
UNTYPED = "def same(value):\n    return value\n"
SLOPPY = "inline int* nothing() {\n  return 0;\n}\n"


@pytest.fixture(scope="module")
def tree(tmp_path_factory):
    ignored = shutil.ignore_patterns("build", ".git", "journal", "*.patch", "node_modules")
    root = shutil.copytree(ROOT, tmp_path_factory.mktemp("lint") / "tree", ignore=ignored)
    yield root
    shutil.rmtree(root)


def lint(tree, path, text):
    (tree / path).write_text(text)
    done = subprocess.run([tree / "scripts/lint", tree / path], capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


@pytest.mark.parametrize("path, text, finding", [
    ("tests/unit/base/planted_test.cpp", "int  planted;\n", "clang-format"),
    ("tests/unit/base/planted.hpp", SLOPPY, "modernize-use-nullptr"),
    ("src/base/planted.hpp", "inline std::string planted;\n", "undeclared identifier"),
    ("tests/cluster/test_planted.py", "import os\n", "F401"),
    ("scripts/planted", f"#!/usr/bin/python3\n{UNTYPED}", "no-untyped-def"),
    ("clients/typescript/src/planted.ts", "export const same = (value) => value;\n", "TS7006"),
])
def test_a_fault_in_a_new_file_is_found(tree, path, text, finding):
    status, output = lint(tree, path, text)
    assert status == 1 and finding in output


def test_tests_need_no_types_and_old_files_nothing(tree):
    assert lint(tree, "tests/cluster/test_planted.py", UNTYPED) == (0, "lint: 1 new files, clean\n")
    assert lint(tree, "src/base/rank.hpp", SLOPPY) == (0, "lint: 0 new files, clean\n")


def test_a_pass_is_forgotten_when_an_included_file_changes(tree):
    user = '#include "base/pointer.hpp"\n\nPointer planted = 0;\n'
    (tree / "src/base/pointer.hpp").write_text("using Pointer = long;\n")
    assert lint(tree, "src/base/user.cpp", user)[0] == 0
    (tree / "src/base/pointer.hpp").write_text("using Pointer = long*;\n")
    assert lint(tree, "src/base/user.cpp", user)[0] == 1
