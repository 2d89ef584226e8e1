"""The table of folders in CONTRIBUTING.md has the order that the build enforces."""

import re

from harness.programs import ROOT


def test_the_table_of_folders_has_the_order_of_the_build() -> None:
    listed = (ROOT / "CMakeLists.txt").read_text().partition("set(folders")[2].partition(")")[0].split()
    layers = [folder for folder in listed if re.fullmatch(r"src/\w+", folder)]
    rows = re.findall(r"^\| (`.*?) \|", (ROOT / "CONTRIBUTING.md").read_text(), re.MULTILINE)
    assert layers
    assert re.findall(r"`(src/\w+)`", " ".join(rows)) == layers
