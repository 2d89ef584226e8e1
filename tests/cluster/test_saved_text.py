"""G132: text files as editors save them and as mail carries them."""

import textwrap

from harness import keelhold
from harness.machines import admin

PLAN = "accounts = 10\ngateways = 2\ninstitutions = 1\n" + "".join(
    f"[[seat]]\nwarden = '{at[0]}'\nreplica_hosts = {at[1:5]}\nvault_hosts = {at[5:]}\n"
    for at in ([f"127.9.{seat}.{host}:7400" for host in range(1, 8)] for seat in range(4)))


def on_windows(file, text):
    file.write_bytes(("\n" + text + " \n\n").replace("\n", "\r\n").encode("utf-8-sig"))
    return file


def mailed(file, text):
    return on_windows(file, textwrap.fill(text, 76, initial_indent="\t", subsequent_indent="\t"))


def test_files_saved_on_windows_or_mailed_give_the_same_result(cluster, new_gateway):
    home, file = cluster.home, cluster.home / "file"
    assert len(keelhold("deploy", "--plan", on_windows(file, PLAN), "--dir", home / "D").stdout.splitlines()) == 31

    trace = cluster.shape.header() + ",,,,,\n0, 0, transfer, 0, 1, 25 \n \n,,,,,\n"
    assert cluster.json("bench", "--trace", on_windows(file, trace))["answered"] == 1

    receipt = keelhold("receipt", "fetch", "--dir", cluster.dir, "--position", cluster.position() - 1).stdout
    verify = ["receipt", "verify", "--genesis", cluster.dir / "genesis"]
    assert "Settled: 25 from account 0 to account 1" in keelhold(*verify, mailed(file, receipt)).stdout

    admin("fund", "--dir", cluster.dir, "--account", 0, "--amount", 7, "--propose", home / "motion")
    for operator in (0, 1):
        before = admin("show", home / "motion")
        assert admin("show", mailed(home / "motion", (home / "motion").read_text())) == before
        admin("sign", home / "motion", "--key", cluster.dir / "keys" / f"operator-{operator}")
    motion = (home / "motion").read_text()
    assert admin("submit", mailed(file, motion), "--dir", cluster.dir)["outcome"] == "ok"

    gateway = new_gateway(cluster, "--token-file", on_windows(file, "t" * 40))
    gateway.token = "t" * 40
    assert gateway.balance(0) == cluster.shape.opening_balance - 25 + 7

    # What is not read is refused with its cause.
    here = ["--dir", cluster.dir]
    for text, words in ((PLAN, ["deploy", "--dir", home / "E", "--plan"]), (trace, ["bench", *here, "--trace"]), (receipt, verify),
                        (motion, ["admin", "submit", *here]), ("t" * 40, ["gateway", *here, "--token-file"])):
        file.write_text(text, "utf-16")
        assert "save it as UTF-8" in keelhold(*words, file, check=False).stderr, words
    broken = cluster.shape.header() + "\n#REF!,0,transfer,0,1,5\n"
    assert "trace line 2" in cluster.run("bench", "--trace", "-", input=broken, check=False).stderr, "it is no comment"
    for text, words in ((receipt, verify), (motion, ["admin", "submit", *here])):
        for letter in (f"Dear Ada,\n{text}", f"{text}Regards\n"):
            file.write_text(letter)
            assert "other text" in keelhold(*words, file, check=False).stderr
