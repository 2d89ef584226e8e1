"""clients/python, installed and used as a member's developer would."""

import os
import shutil
import subprocess
import sys
from collections import Counter
from datetime import timedelta

import pytest

from harness import Shape
from harness.machines import admin
from harness.programs import ROOT
from keelhold import Gateway, Hold, Payment, ProblemError, new_key, verify_receipt


def python(*arguments, **options):
    done = subprocess.run([sys.executable, *arguments], capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_it_is_installed_by_pip_and_passes_its_own_tests(scratch):
    clients = shutil.copytree(ROOT / "clients", scratch / "clients", ignore=shutil.ignore_patterns("typescript", "build"))
    python("-m", "pip", "install", "--no-index", "--no-deps", "--no-build-isolation", "--target", scratch / "site", clients / "python")
    assert (scratch / "site" / "keelhold" / "py.typed").exists()
    python("-m", "pytest", "-q", clients / "python" / "tests", cwd=scratch, env={**os.environ, "PYTHONPATH": str(scratch / "site")})


def test_every_call_and_books_kept_from_the_feed(new_cluster, new_gateway):
    cluster = new_cluster(shape=Shape(accounts=8, opening_balance=2**59))
    urls = [new_gateway(cluster, "--gateway", number).url for number in (0, 1)]
    for _ in range(2):
        said = python(ROOT / "clients" / "python" / "example.py", urls[0], cluster.dir / "genesis", "invoice-17")
        assert said.endswith(f"attest that 2500 moved at position 0.\nAccount 0 holds {2**59 - 2500}.\n")

    payer, payee = map(Gateway, urls)
    account = payee.open_accounts(new_key(), 2, reference="shop").account
    hold = Hold(0, account, 70, timeout=3600, credit_member=1, end_to_end_id="ORDER-5", remittance="Zimmer für zwei")
    first = payer.hold(new_key(), hold)
    # More than the client's page of a statement.
    second, *rest = payer.batch(new_key(), [hold] + [Payment(4, 0, 1)] * 250, atomic=True)
    assert first.expires_at - first.time == timedelta(hours=1) and payer.balance(0).reserved == 140 and len(rest) == 250
    captured = payee.capture("capture", first.position, 50)
    voided = payee.void_hold(new_key(), second.position)
    returned = payee.return_payment(new_key(), captured.position, 20, "AC04", remittance="Sorry")
    frozen, not_closed = (payee.set_account_state(new_key(), account, state) for state in ("frozen", "closed"))
    assert (captured.amount, voided.hold, returned.credit) == (50, second.position, 0)
    assert (frozen.state, not_closed.reason) == ("frozen", "not_empty")
    assert all(payee.look_up(one.id) == one for one in (captured, voided, returned, frozen, not_closed))
    assert [payee.cancel(key).status for key in ("capture", "spare")] == ["already_decided", "discarded"]
    assert pytest.raises(ProblemError, payer.return_payment, new_key(), captured.position, 1, "AC04").value.kind == "not-found"
    assert pytest.raises(ProblemError, payer.events, 10**6).value.kind == "cursor-lost"
    assert len(list(payer.statement(0))) == 253 and payer.entry(returned.position).code == "AC04"
    assert payer.member().debt == -payer.window(1).net == payee.window(1).net == 2530 and payee.health().gateway == 1

    genesis = (cluster.dir / "genesis").read_bytes()
    own, sealed = (verify_receipt(genesis, text).entry for text in (payer.receipt(first.id), payer.entry_receipt(returned.position)))
    assert (own.is_settled, own.id, own.end_to_end_id, own.remittance) == (False, first.id, "ORDER-5", "Zimmer für zwei")
    assert (sealed.is_settled, sealed.id, sealed.kind, sealed.remittance) == (True, None, "return", "Sorry")

    admin("fund", "--dir", cluster.dir, "--account", 5, "--amount", 9)
    books, last = Counter({1: 2**59, 5: 2**59}), payee.member().sequence
    for page in payee.follow():
        for event in page.events:
            books.update(event.balance_changes(1))
        if event.sequence == last:
            break
    assert books == {one: payee.balance(one).balance for one in (1, 5, account)}
