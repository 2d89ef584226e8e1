"""One exploit must not fit more than f seats, nor two processes."""

import hashlib
import shutil
import subprocess
from collections import defaultdict
from pathlib import Path

from harness.programs import BUILD, keelhold
from harness.waiting import wait_until

# Of OpenSSL, of libsodium and of Keelhold.
FUNCTIONS = ("SSL_read", "crypto_sign_ed25519_verify_detached", "EVP_DigestUpdate", "main")


def sha256(path):
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def addresses(program):
    symbols = subprocess.run(["nm", "--defined-only", program], check=True, capture_output=True, text=True).stdout
    found = {name: int(address, 16) for address, _, name in map(str.split, symbols.splitlines()) if name in FUNCTIONS}
    return [found[name] for name in FUNCTIONS]


def test_no_order_of_crashes_brings_seats_to_one_compilation_or_repeats_a_program(new_cluster, scratch):
    cluster = new_cluster()
    cluster.wait_until_whole()
    load = cluster.start_load()
    seats_of, digests, layouts = defaultdict(set), [], []

    def examine(number):
        seat = wait_until("the seat says what it runs", lambda: (seat := cluster.seat(number))["layout"] and seat)
        running = f"/proc/{seat['pid']}/exe"
        assert sha256(running) == seat["program_sha256"]
        digests.append(seat["program_sha256"])
        layouts.append(addresses(running))
        seats_of[seat["variant"].rpartition("-")[0]].add(number)
        return seat

    known = [examine(number) for number in range(4)]
    for number in (1, 2, 2, 0, 3, 2):
        old = known[number]
        cluster.replica(number).kill()
        wait_until("a successor votes", lambda: (seat := cluster.seat(number))["voting"]
                   and seat["incarnation"] > old["incarnation"] and not seat["rebuild"])
        known[number] = examine(number)
        assert known[number]["variant"] != old["variant"]
    load.finish()

    assert sorted(map(sorted, seats_of.values())) == [[0], [1], [2], [3]]
    assert len(set(digests)) == len(digests)
    # The distances too, or one leaked address would give the others away.
    for one in range(1, len(FUNCTIONS)):
        assert len({layout[one] - layout[one - 1] for layout in layouts}) == len(layouts)
    assert [seat["seat"] for seat in cluster.seats() if "repeated_crashes" in str(seat["alarms"])] == [2]

    cluster.wait_until_whole()
    verified = {process["program_sha256"] for process in cluster.json("relink")["processes"] if process["verified"]}
    assert {seat["program_sha256"] for seat in known} < verified
    cluster.run("relink", "--seat", 3, "--variant", known[3]["variant"], "--layout", known[3]["layout"],
                "--out", scratch / "program")
    assert sha256(scratch / "program") == known[3]["program_sha256"]

    # Under the same names, other programs are approved. What runs is then not what is approved.
    approve = ["admin", "approve-images", "--dir", cluster.dir, "--images"]
    for program in shutil.copytree(BUILD / "images", scratch / "others").glob("*/*.o"):
        program.write_bytes(program.read_bytes().replace(b"TLS failed", b"TLS FAILED"))
    keelhold(*approve, scratch / "others")
    refused = cluster.run("relink", "--seat", 0, check=False)
    assert refused.returncode != 0 and "NOT VERIFIED" in refused.stdout

    shutil.copytree(BUILD / "images", scratch / "three", ignore=shutil.ignore_patterns("gcc"))
    refused = keelhold(*approve, scratch / "three", check=False)
    assert refused.returncode != 0 and "seat 1 fewer than two variants" in refused.stderr
    cluster.verify()
