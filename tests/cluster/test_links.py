"""No page, and no comment, points at a file or a heading that is not there."""

import fnmatch
import os
import re
from pathlib import Path

from harness.programs import ROOT

GENERATED = {"build", "dist", "node_modules", "__pycache__"}


def source_files():
    for folder, folders, names in os.walk(ROOT):
        folders[:] = [name for name in folders if name not in GENERATED and not name.startswith(".")]
        yield from (Path(folder) / name for name in names)


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page):
    for target in re.findall(r"\]\(([^)\s]+)\)", prose(page)):
        if "://" not in target:
            path, _, anchor = target.partition("#")
            yield (page.parent / path).resolve() if path else page, anchor


def test_no_relative_link_is_broken():
    found = [(page, *link) for page in source_files() if page.suffix == ".md" for link in links(page)]
    assert found
    assert [f"{page}: {target}#{anchor}" for page, target, anchor in found
            if not target.exists() or anchor and anchor not in anchors(target)] == []


def test_the_pages_that_code_and_messages_name_exist():
    named = {(file, name) for file in source_files()
             for name in re.findall(rb"\b(?:docs|journal)/[\w/-]+\.md", file.read_bytes())}
    assert named
    # A patch may name a page that it adds itself.
    named = {(file, name) for file, name in named
             if file.suffix != ".patch" or b"--- /dev/null\n+++ b/" + name + b"\n" not in file.read_bytes()}
    assert [f"{file}: {name}" for file, name in named if not (ROOT / name.decode()).exists()] == []


def test_every_page_is_in_its_index():
    for indexes in (["docs/README.md"], ["journal/README.md", "journal/bugs/README.md"]):
        top = ROOT / indexes[0]
        listed = {target for index in indexes for target, _ in links(ROOT / index)}
        assert set(top.parent.rglob("*.md")) - {top} - listed == set()


def test_every_test_that_holds_a_promise_exists():
    tests = set()
    for file in (file for file in source_files() if ROOT / "tests" in file.parents):
        text = file.read_text(errors="replace")
        tests |= {file.name, *re.findall(r"def (test_\w+)", text)}
        tests |= set(map(".".join, re.findall(r"(?:TEST|RC_GTEST)\w*\(\s*(\w+),\s*(\w+)", text)))
    named = re.findall(r"`(test_[\w.]+|[A-Z]\w+\.[\w*]+)`", prose(ROOT / "docs" / "promises.md"))
    assert named
    assert [name for name in named if not fnmatch.filter(tests, name)] == []
