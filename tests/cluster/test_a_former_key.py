"""W2452: a member that signs its own calls cannot fail the exports of one that has lost an envelope key."""

import pytest

from harness.known_bug import expect, known_bug
from harness.listings import ROUTING, list_member
from harness.machines import admin
from harness.nacha import entries_in
from harness.programs import ROOT, run
from test_nacha import export
from test_nacha_doubts import SHAPE, listed

SENDING = """
const book = await execute(u64(0), join(u32(0), u32(1), [2], u32(0)));
const [admissions, lastId] = [book.subarray(0, 8), book.subarray(8 + 8 + 4 + 4 + 1).subarray(0, 8)];
const envelope = join(Buffer.from(KEYS, "hex"), randomBytes(72));
const one = join([8], u64(4), u64(1), Buffer.alloc(16), u32(ROUTING), u32(0), u32(0), u32(0), u32(envelope.length), envelope);
const call = join(u32(0), randomBytes(16), lastId, [0], u32(1), one);
const result = (await execute(admissions, join(u32(1), call, u32(0)))).subarray(8 + 8 + 4);
assert.deepEqual([result[0], result[27]], [0, 0]);
socket.destroy();
"""


def pay_a_cent_with_a_junk_envelope(bank, payer_key: str, payee_key: str) -> None:
    source = (ROOT / "tests/cluster/wire_client.mjs").read_text().partition("const book = ")[0]
    for of_link_2, of_link_3 in (("join([2, 0], u32(0), publicKey", "join([3, 0], u32(0), publicKey"), ("32 + 64 + 4,", "32 + 64 + 8,"),
                                 ("callee), key), u32(0));", "callee), key), u32(0), [2, 0, 3, 0]);")):
        source = source.replace(of_link_2, of_link_3)
    (client := bank.home / "cent.mjs").write_text(f"{source}const [KEYS, ROUTING] = ['{payer_key}{payee_key}', {ROUTING[1]}];{SENDING}")
    run("node", [client, bank.dir / "genesis", bank.dir / "keys" / "gateways"], check=True)


@pytest.mark.parametrize("version", [3, 4])
def test_a_payment_under_it_is_left_out_of_later_windows(new_cluster, version):
    bank = listed(new_cluster(shape=SHAPE, version=version))
    bank.wait_until_whole()
    keys = {one["routing"]: one["envelope_key"] for one in bank.json("members", "--gateway", 0)["members"]}
    bank.run("pay", 4, f"{ROUTING[1]}:555", 70, "--gateway", 4)
    list_member(bank, 1, generation=1)
    assert [one.amount for one in entries_in(export(bank, 1, 1).stdout)] == [70]

    bank.run("pay", 4, f"{ROUTING[1]}:555", 2500, "--gateway", 4)
    pay_a_cent_with_a_junk_envelope(bank, keys[ROUTING[0]], keys[ROUTING[1]])
    admin("close-window", "--dir", bank.dir, "--window", 2)

    def again(window: int):
        return bank.run("export", "--gateway", 1, "--window", window, "--format", "nacha", check=False)

    with_key = again(2).stdout
    assert [one.amount for one in entries_in(with_key)] == [2500]
    for lost in "1-0", "0-0":  # the payer's key opens an envelope too
        (bank.dir / "envelope-keys" / lost).unlink()
    assert "lacks the envelope key" in again(1).stderr
    assert (again(2).returncode, again(2).stdout) == (3, with_key)
    list_member(bank, 1, generation=2)
    assert (again(2).returncode, again(2).stdout) == (3, with_key)
    admin("set-member", "--dir", bank.dir, "--institution", 1, "--routing", ROUTING[1], "--name", "Credit Union 1", "--inbox", 1,
          "--envelope-key", keys[ROUTING[1]])
    assert (again(2).returncode, again(2).stdout) == (3, with_key)


@pytest.mark.soak
@known_bug("W2452")
def test_it_does_not_fail_a_window_in_which_the_member_is_renamed(new_cluster):
    bank = listed(new_cluster(shape=SHAPE))
    bank.wait_until_whole()
    keys = {one["routing"]: one["envelope_key"] for one in bank.json("members", "--gateway", 0)["members"]}
    list_member(bank, 1, generation=1)
    (bank.dir / "envelope-keys/1-0").unlink()
    admin("close-window", "--dir", bank.dir, "--window", 1)
    key = next(one for one in bank.json("members", "--gateway", 1)["members"] if one["routing"] == ROUTING[1])["envelope_key"]
    admin("set-member", "--dir", bank.dir, "--institution", 1, "--routing", ROUTING[1], "--name", "Renamed", "--inbox", 1,
          "--envelope-key", key)
    pay_a_cent_with_a_junk_envelope(bank, keys[ROUTING[0]], keys[ROUTING[1]])
    admin("close-window", "--dir", bank.dir, "--window", 2)
    told = bank.run("export", "--gateway", 1, "--window", 2, "--format", "nacha", check=False)
    expect(told.returncode == 3, told.stderr)
