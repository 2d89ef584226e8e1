"""A `keelhold attack` that keeps running."""

import re
import subprocess
import tempfile
from pathlib import Path

from .programs import KEELHOLD
from .waiting import PATIENCE_S, wait_until


class Attacker:
    """A context in which the attack goes on. It is an error if the command ends by itself."""

    def __init__(self, cluster, *arguments):
        with tempfile.NamedTemporaryFile(prefix="attack-", suffix=".log", dir=cluster.home, delete=False) as log:
            self._log = Path(log.name)
            self._process = subprocess.Popen([KEELHOLD, "attack", "--dir", cluster.dir, *map(str, arguments)],
                                             stdout=log, stderr=log)

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        self._process.terminate()
        status = self._process.wait(PATIENCE_S)
        assert failure or status == 0, self._log.read_text()

    def has_said(self, pattern):
        assert self._process.poll() is None, f"the attack ended:\n{self._log.read_text()}"
        return re.search(pattern, self._log.read_text())

    def wait_for(self, pattern):
        return wait_until(f"the attacker says '{pattern}'", lambda: self.has_said(pattern))

    def seat(self):
        return int(self.wait_for(r"Seat (\d+) is taken over")[1])


def record_thefts(cluster, journal, stolen_gateways):
    """The thief keeps no record. This one owns up to its entries, so that the checker judges their verdicts."""
    record = cluster.home / "thefts"
    with record.open("w") as out, journal.open() as entries:
        print(cluster.shape.header(), "first_position=0", file=out)
        for line in entries:
            _, gateway, *transfer, _ = line.split(",")
            if int(gateway) in stolen_gateways:
                print(0, 0, "", gateway, "transfer", *transfer, "unknown", "", "", sep=",", file=out)
    return record
