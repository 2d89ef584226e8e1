"""The commands on the developer's pages about clearing and payrolls work as they stand."""

import re

from test_readme import run_page  # noqa: F401


def test_the_page_on_holds_and_returns(run_page):  # noqa: F811
    assert '"net":"5000"' in run_page("docs/developer/clearing.md")


def test_the_page_on_payrolls(run_page):  # noqa: F811
    assert re.search(r"^paid +2 rows +600050 minor units", run_page("docs/developer/pay-file.md"), re.MULTILINE)
