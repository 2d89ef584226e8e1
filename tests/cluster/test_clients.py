"""The packages in clients/, built and used as a member's developer would."""

import re
import shutil

import pytest

from harness import Shape, keelhold, wait_until
from harness.machines import admin
from harness.programs import BUILD, ROOT, run


@pytest.fixture
def typescript(scratch):
    """The package, compiled outside the source tree."""
    clients = shutil.copytree(ROOT / "clients", scratch / "clients", ignore=shutil.ignore_patterns("dist", "node_modules"))
    run("tsc", ["--project", clients / "typescript"], check=True)
    return clients / "typescript"


def test_typescript_passes_its_own_tests_and_its_example_pays_once(typescript, new_cluster, new_gateway):
    for name in ("receipt", "gateway", "retries"):
        run("node", [typescript / "test" / f"{name}.test.js"], check=True)

    cluster = new_cluster(shape=Shape(accounts=8, opening_balance=2**59))
    gateway = new_gateway(cluster)
    # More than the client's page of a statement.
    gateway.post("/v1/batches", "earlier", {"transfers": [{"debit": "4", "credit": "0", "amount": "1"}] * 301})
    for _ in range(2):
        example = [typescript / "dist" / "examples" / "pay.js", gateway.url, cluster.dir / "genesis", "invoice-17"]
        proof, balance, *statement = run("node", example, check=True).stdout.splitlines()
        assert proof.endswith("attest that 2500 moved at position 301.")
        assert balance == f"Account 0 holds {2**59 + 301 - 2500}."
        assert len(statement) == 302 and statement[0].endswith("2500 from 0 to 1  rent")
    run("node", [typescript / "test" / "clearing.js", gateway.url, new_gateway(cluster, "--gateway", 1).url], check=True)


def test_receipts_and_keys_outlast_a_replaced_warden_and_a_recovery(typescript, new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(opening_balance=10_000))
    gateway = new_gateway(cluster)

    def pay():
        example = [typescript / "dist" / "examples" / "pay.js", gateway.url, cluster.dir / "genesis", "invoice-17"]
        proof, balance, _ = run("node", example, check=True).stdout.splitlines()
        assert proof.endswith("attest that 2500 moved at position 0.") and balance == "Account 0 holds 7500."
        return proof.split(" attest")[0]

    pay()
    admin("replace-warden", "--dir", cluster.dir, "--seat", 0)
    wait_until("the new warden's replica votes", lambda: (seat := cluster.seat(0))["voting"] and seat["incarnation"] > 10**9)
    wait_until("it signs a receipt, which the genesis file alone is enough to verify", lambda: "0" in pay())

    gateway.kill()
    cluster.down()
    cluster.run("recover")
    cluster.up()
    gateway.start()
    pay()


def test_the_cpp_library_is_installed_found_and_used(cluster):
    prefix, example = cluster.home / "prefix", cluster.home / "example"
    run("cmake", ["--install", BUILD, "--component", "client", "--prefix", prefix], check=True)
    for file in prefix.rglob("*.cmake"):
        outside_prefix = re.sub(r"\$\{_IMPORT_PREFIX\}[\w/.-]*", "", file.read_text())
        assert str(ROOT) not in outside_prefix, f"{file} needs the source tree"
    run("cmake", ["-S", ROOT / "clients" / "cpp", "-B", example, f"-DCMAKE_PREFIX_PATH={prefix}"], check=True)
    run("cmake", ["--build", example], check=True)
    for key, turn in ("rent", 1), ("rent", 1), ("water", 2):
        files = [cluster.dir / "genesis", cluster.dir / "keys" / "gateways", key]
        said = run(example / "pay", files, check=True).stdout
        assert said == f"transfer {turn}: ok\naccount 0 holds {1000 - 25 * turn}\n"


def test_the_page_on_the_wire_protocol_is_enough_to_make_a_transfer(cluster):
    cluster.wait_until_whole()
    genesis, receipt = cluster.dir / "genesis", cluster.home / "receipt"
    client = [ROOT / "tests" / "cluster" / "wire_client.mjs", genesis, cluster.dir / "keys" / "gateways"]
    receipt.write_text(run("node", client, check=True).stdout)
    said = keelhold("receipt", "verify", "--genesis", genesis, receipt).stdout
    assert 'Settled: 25 from account 0 to account 1 (gateway 0, id 1, reference "by hand")' in said
