"""The commands that the README and the guides show are run as they stand, but for their directory and port."""

import os
import re
import signal
import socket
import subprocess
from contextlib import suppress

import pytest

from harness import KEELHOLD, PATIENCE_S, Cluster
from harness.programs import ROOT


def commands_in(page):
    """The indented blocks that use the directory /tmp/bank or the gateway's port. The tests have built already."""
    blocks = re.findall(r"(?<=\n\n)(?:    .*\n)+", (ROOT / page).read_text())
    return "".join(block for block in blocks if "/tmp/bank" in block or ":8470" in block)


@pytest.fixture
def run_page(scratch):
    cluster = Cluster(scratch)
    with socket.socket() as reserved:
        # Bound and not listening: the gateway may take the port, and nobody who asks for any free one will.
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))

        def run(page):
            script = commands_in(page).replace("/tmp/bank", str(cluster.dir)).replace(":8470", f":{reserved.getsockname()[1]}")
            environment = {**os.environ, "PATH": f"{KEELHOLD.parent}:{os.environ['PATH']}", "no_proxy": "*"}
            with (scratch / "output").open("w") as output:
                shell = subprocess.Popen(["bash", "-euxo", "pipefail", "-c", script], cwd=scratch, env=environment,
                                         stdout=output, stderr=output, start_new_session=True)
            try:
                shell.wait(2 * PATIENCE_S)
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(shell.pid, signal.SIGKILL)
            said = (scratch / "output").read_text()
            assert shell.returncode == 0, said
            assert "urn:keelhold:problem" not in said.replace("urn:keelhold:problem:unavailable", "")
            return said

        yield run
    cluster.destroy()


def test_the_readme(run_page):
    said = run_page("README.md")
    promised = re.search(r'`(\{"id".*\})`', (ROOT / "README.md").read_text())[1]
    assert promised in said
    assert "Settled: 2500 from account 0 to account 1" in said and "The audit is clean" in said


def test_the_auditors_guide(run_page):
    said = run_page("docs/auditor/README.md")
    assert said.count("Settled: 2500") == 3
    table = re.search(r"```\n(Net positions.*?)```", (ROOT / "docs/auditor/README.md").read_text(), re.DOTALL)[1]
    assert table in said


def test_the_developers_guide(run_page):
    said = run_page("docs/developer/README.md")
    assert said.count('"status":"settled"') == 2 and '"next_cursor"' in said
