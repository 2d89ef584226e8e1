"""A member's commands do what the HTTP paths do, and print the same fields."""

import json

from harness import PATIENCE_S, keelhold
from harness.gateway import dated_key
from harness.machines import admin


def test_each_command_agrees_with_its_path(cluster, new_gateway):
    gateways = [new_gateway(cluster, "--gateway", number, "--timeout", PATIENCE_S) for number in (0, 1)]

    def run(member, *words):
        return cluster.run(*words, "--gateway", member, "--timeout", PATIENCE_S, check=False)

    def said(*words):
        return json.loads(run(*words, "--json").stdout)

    def call(member, start, *words):
        key = dated_key()
        first = run(member, *words, "--id", key)
        assert (first.stdout + first.stderr).startswith(start)
        again = said(member, *words, "--id", key)
        assert again == said(member, *words, "--id", again["id"]) and first.returncode == (again["status"] == "declined")
        assert again.items() >= gateways[member].get(f"/v1/transfers/{again['id']}").body.items()
        assert said(member, "cancel", "--id", key)["outcome"] == "already_decided"
        return again["position"]

    new = cluster.shape.accounts
    call(1, f"Opened accounts {new} to {new + 1} ", "open-account", "--count", 2)
    call(0, "Moved 5 ", "transfer", 0, new, 5, "--remittance", "für Mai", "--end-to-end-id", "E-1", "--credit-member", 1)
    first, second = (call(0, "Reserved a payment of 70 ", "hold", 0, new, 70, "--hold-timeout", 3600) for _ in range(2))
    captured = call(1, f"Moved 50 from account 0 to account {new} ", "capture", first, "--amount", 50)
    call(0, "keelhold: declined: forbidden", "void", second)
    call(1, "Freed 70 in account 0 ", "void", second)
    returned = call(1, "Returned 20 ", "return", captured, "--amount", 20, "--code", "AC04", "--reference", "back")
    call(1, f"Set account {new} to frozen", "set-account-state", new, "frozen")
    spare = dated_key()
    assert run(0, "cancel", "--id", spare).returncode == 0 and said(0, "transfer", 0, 1, 5, "--id", spare)["status"] == "discarded"
    for why, *words in [("no settled", "return", captured, "--amount", 1, "--code", "AC04"), ("no window", "window", 2),
                        ("four capital", "return", captured, "--amount", 1, "--code", "ac04"), ("UUIDv7", "cancel", "--id", 1),
                        ("debits_blocked", "set-account-state", 0, "blocked"), ("140", "transfer", 0, 1, 5, "--remittance", "x" * 141)]:
        assert why in said(0, *words)["error"]

    for path, *words in ("member", "member"), ("windows/1", "window", 1), (f"entries/{returned}", "entry", returned):
        assert said(1, *words) == gateways[1].get(f"/v1/{path}").body
    for name in "balance", "statement":
        assert said(1, name, new).items() >= gateways[1].get(f"/v1/accounts/{new}/{name}").body.items()
    assert "net 35" in run(1, "window", 1).stdout and "debt is -35" in run(1, "member").stdout

    admin("fund", "--dir", cluster.dir, "--account", 5, "--amount", 200)
    receipt = cluster.home / "receipt"
    verify = "receipt", "verify", "--genesis", cluster.dir / "genesis", receipt
    for event in gateways[1].get("/v1/events").body["events"]:
        receipt.write_text(gateways[1].get(f"/v1/entries/{event['position']}/receipt").body)
        shown = {name: value for name, value in event.items() if name not in ("sequence", "gateway", "id", "signer")}
        assert json.loads(keelhold(*verify, "--json").stdout).items() >= shown.items()
    assert "funding of account 5 with 200" in keelhold(*verify).stdout
