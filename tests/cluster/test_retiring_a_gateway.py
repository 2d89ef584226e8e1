"""A member with no good outbox runs the commands of docs/developer/retiring-a-gateway.md as they stand."""

import json
import os
import re
import shutil
import subprocess

from harness import KEELHOLD, PATIENCE_S, paused, wait_until
from harness.gateway import own_machine, payment
from harness.programs import ROOT

ORDERS = {"answered": 1, "unanswered": 20, "unsent": 300}


def test_every_order_is_paid_once_and_old_keys_pay_nothing(cluster, new_gateway):
    old_home, new_home = own_machine(cluster, "old"), cluster.home / "new"
    new_home.mkdir()
    old = new_gateway(cluster, "--gateway", 0, "--key", old_home / "key", "--timeout", 2, directory=old_home)

    def send(gateway, order, key, number):
        return gateway.post("/v1/transfers", key, payment(0, 1, ORDERS[order], reference=order), {"Keelhold-Gateway": str(number)})

    wait_until("the first settles", lambda: send(old, "answered", "answered", 0).code == 200)
    # The doors have this one, and may let it through at any time.
    with paused(cluster.seat_processes(0, 1)):
        assert send(old, "unanswered", "unanswered", 0).code == 202
        old.kill()
    shutil.rmtree(old_home / "gateways")
    old.start()
    wait_until("it refuses", lambda: send(old, "unsent", "unsent", 0).body.get("type", "").endswith("outbox-unsafe"))
    assert "retiring-a-gateway.md" in old.get("/v1/health").body["detail"]

    old.stop()
    number = cluster.shape.gateways
    names = {"OLD": 0, "OLD_DIR": old_home, "INSTITUTION": 0, "NEW": number, "NEW_DIR": new_home, "OPERATORS": cluster.dir,
             "ACCOUNT": 0, "PATH": f"{KEELHOLD.parent}:{os.environ['PATH']}"}
    *admit, read = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/developer/retiring-a-gateway.md").read_text(), re.DOTALL)

    def run(script):
        environment = {**os.environ, "no_proxy": "*", **{name: str(value) for name, value in names.items()}}
        ran = subprocess.run(["bash", "-eu", "-c", script], env=environment, capture_output=True, text=True, timeout=3 * PATIENCE_S)
        assert ran.returncode == 0, ran.stderr
        return ran.stdout

    run("".join(admit))
    new = new_gateway(cluster, "--gateway", number, "--key", new_home / "key", directory=new_home)
    wait_until("it has started", lambda: new.get("/v1/health").code == 200)
    names["URL"] = new.url
    statement = json.loads(run(read))
    paid = {line["reference"] for line in statement["transfers"]}
    assert "answered" in paid and "unsent" not in paid

    for order in ORDERS:
        assert send(new, order, order, 0).code == 421, "a caller's automatic retry"
        if order not in paid:
            wait_until(f"{order} settles", lambda: send(new, order, f"{order}-anew", number).body["status"] == "settled")
    assert new.balance(0) == 1000 - sum(ORDERS.values())
