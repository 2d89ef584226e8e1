"""Runs the commands of a guide as they stand, but for their directory and port."""

import os
import signal
import socket
import subprocess
from contextlib import contextmanager, suppress

from .cluster import Cluster
from .programs import KEELHOLD
from .waiting import PATIENCE_S


@contextmanager
def reserved_port():
    """Bound and not listening: a gateway may take the port, and nobody who asks for any free one will."""
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        yield reserved.getsockname()[1]


def run_script(commands, scratch):
    """Returns all that they printed."""
    cluster = Cluster(scratch)
    environment = {**os.environ, "PATH": f"{KEELHOLD.parent}:{os.environ['PATH']}", "no_proxy": "*"}
    with reserved_port() as port, (scratch / "output").open("w") as output:
        script = commands.replace("/tmp/bank", str(cluster.dir)).replace(":8470", f":{port}")
        shell = subprocess.Popen(["bash", "-euxo", "pipefail", "-c", script], cwd=scratch, env=environment,
                                 stdout=output, stderr=output, start_new_session=True)
        try:
            shell.wait(2 * PATIENCE_S)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
            cluster.destroy()
    said = (scratch / "output").read_text()
    assert shell.returncode == 0, said
    assert "urn:keelhold:problem" not in said.replace("urn:keelhold:problem:unavailable", "")
    return said
