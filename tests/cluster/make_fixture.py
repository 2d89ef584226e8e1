"""Makes tests/fixtures/format-3/version-3.tar.xz with the build's programs. Copy it for the next version: this one is released."""

import json
import shutil
import tarfile
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness import Cluster, keelhold, wait_until
from harness.fixtures import SHAPE
from harness.gateway import HttpGateway, own_machine, payment
from harness.listings import ROUTING, list_member
from harness.machines import admin, make_key
from harness.nacha import Entry, nacha
from harness.programs import ROOT
from harness.trace import Row
from test_payments import offered
from test_payments import payment as routed

MEMBERS = "member0", "member1"
READS = [(0, "/v1/members"), (0, "/v1/entries?end_to_end_id=invoice-10"),
         (1, "/v1/windows/1/nacha"), (1, "/v1/accounts/1/statement?window=1")]


class Calls(list):
    """What the members' gateways were asked, and their final answers."""

    def __init__(self, gateways: list[HttpGateway]) -> None:
        super().__init__()
        self.gateways = gateways

    def make(self, member: int, target: str, key: str, body: dict, status: str | None) -> dict:
        answer = self.gateways[member].insist(target, key, body).body
        assert answer.get("status") == status, answer
        self.append({"member": member, "target": target, "key": key, "body": body, "answer": answer})
        return answer


def pay_by_routing_number(calls: Calls) -> None:
    payee = calls.gateways[1]
    settled = calls.make(0, "/v1/payments", "settled", routed(10), "settled")
    calls.make(1, f"/v1/entries/{settled['position']}/returns", "returned", {"amount": "4", "code": "AC04"}, "settled")
    calls.make(0, "/v1/payments", "expired", routed(40, wait="1"), "expired")
    with ThreadPoolExecutor() as pool:
        offers = [pool.submit(calls.make, 0, "/v1/payments", key, routed(amount, wait="60"), status)
                  for key, amount, status in (("accepted", 20, "settled"), ("rejected", 30, "rejected"))]
        answers = [{"payment": offered(payee, 20), "credit": "5"}, {"payment": offered(payee, 30), "reject": "AC01"}]
        calls.make(1, "/v1/answers", "answers", {"answers": answers}, None)
        for offer in offers:
            offer.result()


def give_orders(cluster: Cluster) -> None:
    """Officers sign all but the first two."""
    admin("set-addresses", "--dir", cluster.dir)
    officers = [make_key(cluster.dir / "keys" / f"officer-{name}") for name in ("ann", "bob", "cy")]
    admin("delegate", "--dir", cluster.dir, "--threshold", 2, *(f"--officer={key}" for key in officers))
    teller = make_key(cluster.home / "teller")
    for order in (["admit-gateway", "--gateway", 16, "--institution", 0, "--public-key", teller, "--rights", "read,pay", "--max-paid", 100],
                  ["fund", "--account", 2, "--institution", 2, "--amount", 500],
                  ["set-limits", "--institution", 1, "--net-debit-cap", 5000],
                  ["close-window", "--window", 1]):
        assert admin(*order, "--dir", cluster.dir)["outcome"] == "ok"
    cluster.run("transfer", 0, 1, 60, "--gateway", 16, "--key", cluster.home / "teller")
    wait_until("every host has the list", lambda: all(seat["address_list"] == 1 for seat in cluster.seats()))


def take_a_checkpoint(cluster: Cluster) -> None:
    """So many reads are worth one, which comes with the first block of the next five seconds."""
    cluster.ask([Row(0, SHAPE.spare_gateway(3), "balance", 3)] * 3000)

    def has_one() -> bool:
        cluster.position()
        return len({file.parts[-4][:5] for file in cluster.dir.glob("hosts/*/disks/*/checkpoint-*") if int(file.name[11:31])}) == 4

    wait_until("every seat has a checkpoint of version 3", has_one)


def play(cluster: Cluster, stack: ExitStack) -> dict:
    home, gateways = cluster.home, []
    for number, name in enumerate(MEMBERS):
        machine = own_machine(cluster, name, number)
        flags = ["--gateway", number, "--key", machine / "key", "--index", machine / "index"]
        gateways.append(HttpGateway(machine, home / "gateway.log", flags))
        gateways[-1].start()
        stack.callback(lambda gateway=gateways[-1]: gateway.process and gateway.kill())
    payer, payee = gateways
    calls = Calls(gateways)
    calls.make(0, "/v1/transfers", "version-2", payment(0, 1, 5), "settled")
    cluster.raise_version(3)
    for number, name in enumerate(MEMBERS):
        list_member(cluster, number, home / name)
    pay_by_routing_number(calls)
    (home / "payroll.ach").write_text(nacha([Entry(ROUTING[1], str(number), 3) for number in range(70)]))
    keelhold("pay-file", home / "payroll.ach", "--format", "nacha", "--debit", 8,
             "--dir", payer.dir, "--gateway", 0, "--key", payer.dir / "key")
    give_orders(cluster)
    cluster.rebuild(1)
    still_open = routed(70, wait="60")
    with ThreadPoolExecutor() as pool:
        pool.submit(payer.post, "/v1/payments", "open", still_open)  # the gateway's stop ends this request
        offer = offered(payee, 70)
        take_a_checkpoint(cluster)
        # These are in the logs alone.
        admin("delegate", "--dir", cluster.dir, "--appoint", make_key(cluster.dir / "keys" / "officer-di"))
        admin("set-limits", "--dir", cluster.dir, "--institution", 0, "--net-debit-cap", 5000)
        cluster.rebuild(2)
        calls.make(0, "/v1/payments", "after-the-checkpoint", routed(50), "settled")
        reads = [{"member": member, "target": target, "answer": gateways[member].get(target).body} for member, target in READS]
        for gateway in gateways:
            gateway.stop()
    balances = [cluster.json("balance", account)["balance"] for account in range(SHAPE.accounts)]
    cluster.run("audit", "--export", home / "journal.csv", "--detailed")
    officers = admin("show-officers", "--dir", cluster.dir)["officers"]
    cluster.down()
    assert (home / "journal.csv").read_text().count(",expiry,") == 1, "the last offer has ended"
    for one in reads:
        one["answer"].pop("complete_to", None)
    return {"calls": calls, "reads": reads, "balances": balances, "officers": officers, "open": {"position": offer, "body": still_open}}


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(Path(scratch), SHAPE, segment_bits=6)
        with ExitStack() as stack:
            stack.callback(cluster.destroy)
            cluster.up()
            (cluster.home / "answers.json").write_text(json.dumps(play(cluster, stack), indent=1))
        for folder in [cluster.dir / "logs", *cluster.dir.glob("images/*/")]:
            shutil.rmtree(folder)
        (cluster.dir / "supervisor.lock").write_text("")
        with tarfile.open(ROOT / "tests/fixtures/format-3/version-3.tar.xz", "w:xz") as archive:
            for name in "cluster", *MEMBERS, "teller", "answers.json", "journal.csv", "payroll.ach":
                archive.add(cluster.home / name, name)


if __name__ == "__main__":
    main()
