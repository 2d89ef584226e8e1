"""Ledgers and files that are too large for one order, one page or one block."""

import pytest

from harness import Shape, check_records

COLUMNS = ("position,time,window,sequence,type,outcome,member,gateway,id,debit,credit,amount,debit_member,credit_member,net,"
           "related,details,reference,end_to_end_id,remittance\n")
PAYMENTS = 20_000


def test_every_balance_is_compared_as_the_members_and_as_the_clerk(new_cluster):
    cluster = new_cluster(shape=Shape(accounts=270_000, gateways=130, institutions=130))
    for debit, credit in (0, 269_999), (129, 4096), (262_144, 4095):
        cluster.run("transfer", debit, credit, 7)
    assert cluster.json("audit")["accounts_compared"] == cluster.shape.accounts
    keys = (cluster.dir / "keys" / "gateways").rename(cluster.home / "gateways")
    assert cluster.json("audit")["accounts_compared"] == cluster.shape.accounts
    keys.rename(cluster.dir / "keys" / "gateways")


@pytest.mark.parametrize(("truth", "lie", "status", "words"), [
    ("", "", 0, f"ok: {PAYMENTS} entries; answered {PAYMENTS} transfers"),
    (",transfer,ok,0,0,19000,", ",transfer,maybe,0,0,19000,", 2, f"journal:{2 + 3 * 18_999}: unexpected word"),
    (",ok,18999,", ",invalid,18999,", 1, "record:19001: the journal has 18999,"),
])
def test_the_checker_reads_across_blocks_whatever_the_texts_hold(tmp_path, truth, lie, status, words):
    journal = COLUMNS + "".join(
        f'{k},2027-01-09T20:00:{k // 1000:02}.000000Z,1,,transfer,ok,0,0,{k + 1},0,1,1,0,1,,,,,,"a ""{k}""\n{"b" * 200}\n"\n'
        for k in range(PAYMENTS))
    record = f"# keelhold-trace v1 accounts=2 gateways=2 institutions=2 opening_balance={PAYMENTS} first_position=0\n" + "".join(
        f"{k},{k},{k + 5},0,transfer,{k + 1},0,1,1,ok,{k},\n" for k in range(PAYMENTS))
    for name, text in ("journal", journal), ("record", record):
        (tmp_path / name).write_text(text.replace(truth, lie))
    result = check_records(tmp_path / "journal", [tmp_path / "record"], "--rows-in-memory", 3000, check=False)
    assert result.returncode == status and words in result.stdout + result.stderr, result.stderr
