"""W1300: the commands and HTTP never put one key into two books unasked."""

import subprocess

from harness import PATIENCE_S, keelhold
from harness.gateway import dated_key, payment, said
from harness.programs import KEELHOLD
from test_transfer import notes, spent

SECOND = ["--gateway", 4, "--timeout", PATIENCE_S]
DEFAULT_BOOK = {"Keelhold-Gateway": None}


def test_no_command_guesses_a_keys_book(cluster, new_gateway):
    gateway = new_gateway(cluster, *SECOND)

    def post(key):
        return gateway.insist("/v1/transfers", key, payment(0, 1, 5), DEFAULT_BOOK)

    def run(*words):
        return cluster.json(*words, *SECOND, check=False)

    paid, cancelled, own = dated_key(), dated_key(), dated_key()
    verdict = post(paid).body
    for words in ["transfer", 0, 1, 5], ["hold", 0, 1, 5, "--hold-timeout", 9], ["open-account"], ["cancel"]:
        assert "Give --book 0 for a new key" in run(*words, "--id", paid).get("error", "it was sent")
    for name in paid, verdict["id"]:
        assert str(run("transfer", 0, 1, 5, "--id", name, "--book", 0)["position"]) == verdict["position"]
    assert run("cancel", "--id", paid, "--book", 0)["outcome"] == "already_decided"
    keelhold("receipt", "fetch", "--dir", cluster.dir, "--id", verdict["id"], "--book", 0, *SECOND)
    assert "error" not in run("cancel", "--id", cancelled, "--book", 0) and said(post(cancelled)) == "discarded"
    assert spent(cluster) == 5
    assert run("entry", verdict["position"]).items() >= {"gateway": 0, "signer": 4}.items(), "W1307"
    assert "signed by gateway 4" in cluster.run("entry", verdict["position"], *SECOND).stdout
    assert gateway.get("/v1/member", {"Request-Tag": "17"}).headers["Request-Tag"] == "17", "W1301"

    # As a command of the last release sent it. Its numeric id needs no --book.
    first = run("transfer", 0, 1, 7, "--id", own, "--book", 4)
    assert first["gateway"] == 4 and first == run("transfer", 0, 1, 7, "--id", first["id"])
    for name in own, 1, "1-1":
        assert "open book" in run("transfer", 0, 1, 7, "--id", name, "--book", 1)["error"]
    assert spent(cluster) == 12

    # A run that cannot print keeps its note, which says in which book its key is.
    with open("/dev/full", "w") as full:
        subprocess.run(list(map(str, [KEELHOLD, "transfer", "--dir", cluster.dir, 0, 1, 9, *SECOND])), stdout=full, check=False)
    noted = notes(cluster)[0].read_text().split()[0]
    assert run("cancel", "--id", noted)["outcome"] == "already_decided"
    assert run("transfer", 0, 1, 9, "--id", noted)["outcome"] == "ok"
    assert spent(cluster) == 21


def test_an_account_with_a_leading_zero_is_refused_everywhere(cluster, new_gateway):
    """W1302."""
    for words in (["transfer", 0, "0017", 5], ["transfer", "04", 1, 5], ["balance", "04"], ["set-account-state", "04", "frozen"],
                  ["pay-file", "none.csv", "--debit", "04"], ["admin", "fund", "--account", "04", "--amount", 5]):
        assert "leading zero" in keelhold(*words, "--dir", cluster.dir, check=False).stderr
    gateway = new_gateway(cluster)
    assert said(gateway.get("/v1/accounts/04/balance")) == "bad-parameter"
    assert said(gateway.post("/v1/accounts/04/state", "k", {"state": "frozen"})) == "bad-parameter"
