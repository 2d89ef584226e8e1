"""The commands that the README and the guides show are run as they stand, but for their directory and port."""

import re

import pytest

from harness.guides import run_script
from harness.programs import ROOT

OLD = "tests/fixtures/format-1/guides/"


def commands_in(page):
    """The indented blocks that use the directory /tmp/bank or the gateway's port. The tests have built already."""
    blocks = re.findall(r"(?<=\n\n)(?:    .*\n)+", (ROOT / page).read_text())
    return "".join(block for block in blocks if "/tmp/bank" in block or ":8470" in block)


@pytest.fixture
def run_page(scratch):
    return lambda page: run_script(commands_in(page), scratch)


@pytest.mark.parametrize("page", ["README.md", OLD + "readme.txt"])
def test_the_readme(run_page, page):
    said = run_page(page)
    promised = re.search(r'`(\{"id".*\})`', (ROOT / page).read_text())[1]
    # An earlier release's page shows no time.
    any_time = ',"time":""' if page == "README.md" else ""
    assert re.sub(r',"time":"[^"]*"', any_time, promised) in re.sub(r',"time":"[^"]*"', any_time, said)
    assert "Settled: 2500 from account 0 to account 1" in said and "The audit is clean" in said


@pytest.mark.parametrize("page", ["docs/auditor/README.md", OLD + "auditor.txt"])
def test_the_auditors_guide(run_page, page):
    said = run_page(page)
    assert said.count("Settled: 2500") == 3
    table = re.search(r"```\n(Net positions.*?)```", (ROOT / page).read_text(), re.DOTALL)[1]
    assert table in said


def test_the_developers_guide(run_page):
    said = run_page("docs/developer/README.md")
    assert said.count('"status":"settled"') == 2 and '"next_cursor"' in said


def test_the_old_developers_guide(run_page):
    said = run_page(OLD + "developer.txt")
    assert said.count('"status":"settled"') == 2 and '"next_cursor"' in said
