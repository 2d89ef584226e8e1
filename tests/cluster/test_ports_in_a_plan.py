"""`deploy` refuses a plan in which some process would have no port."""

import pytest

from harness import keelhold
from harness.programs import ROOT


@pytest.mark.parametrize("host, port", [("10.0.0.1", 0), ("10.0.0.10", 0), ("10.0.0.10", 1), ("10.0.0.10", 65534), ("10.0.0.30", 65535)])
def test_no_port_is_zero_or_wraps(scratch, host, port):
    plan = scratch / "plan.toml"
    plan.write_text((ROOT / "deploy" / "cluster.toml").read_text().replace(f'"{host}:7000"', f'"{host}:{port}"'))
    refused = keelhold("deploy", "--plan", plan, "--dir", scratch / "deployed", check=False)
    assert refused.returncode != 0 and f"{host} would need port 0" in refused.stderr
