"""What `deploy` accepts can be installed and kept running as the guides say."""

import re
import shutil

import pytest

from harness import keelhold
from harness.programs import ROOT
from test_plans import EXAMPLE, deploy, with_sites


def plan_with(seats, threshold):
    plan = with_sites("abcdefghijklmnop"[:seats]).replace("operators = 3", "operators = 21")
    return plan.replace("operator_threshold = 2", f"operator_threshold = {threshold}")


@pytest.mark.parametrize(("seats", "highest"), [(4, 10), (7, 10), (10, 9), (16, 8)])
def test_a_threshold_must_leave_room_to_replace_wardens(scratch, seats, highest):
    assert f"at most {highest}" in deploy(scratch, plan_with(seats, highest + 1)).get("error", "")
    assert not (scratch / "made").exists()
    assert deploy(scratch, plan_with(seats, highest))["founded"]


def test_a_host_is_provisioned_from_the_files_that_the_guide_gives_it(scratch):
    deploy(scratch, EXAMPLE)
    origin, machine, host = scratch / "made", scratch / "machine", "seat0-replica1"
    guide = (ROOT / "docs" / "operator" / "operating.md").read_text()
    rows = re.findall(r"^\|([^|]*)\|[^|]*\| (?:Every machine|Every host|That host) \|$", guide, re.MULTILINE)
    for pattern in re.findall(r"`(.+?)`", " ".join(rows)):
        for path in origin.glob(pattern.replace("NAME", host)):
            copy = machine / path.relative_to(origin)
            copy.parent.mkdir(parents=True, exist_ok=True)
            (shutil.copytree if path.is_dir() else shutil.copy)(path, copy)
    keelhold("provision", "--dir", machine, "--host", host)
