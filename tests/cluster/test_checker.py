"""The record checker accepts a true story, and rejects each kind of lie planted in it."""

import random

import pytest

from harness import check_records

HEADER = "# keelhold-trace v1 accounts=4 gateways=2 institutions=2 opening_balance=100 first_position=1"

# Position 0 is from before the record, and position 5 is a gap.
JOURNAL = """\
0,1,1,1,3,10,ok
1,0,1,0,1,60,ok
2,0,2,0,1,60,insufficient_funds
3,1,2,1,0,30,ok
4,1,3,0,1,5,forbidden
6,0,3,0,0,5,invalid
7,0,4,2,0,1,ok
8,1,4,3,1,7,ok
"""

RECORD = """\
10,10,20,0,transfer,1,0,1,60,ok,1,
30,30,40,0,balance,0,0,0,0,ok,2,40
50,50,80,0,transfer,2,0,1,60,insufficient_funds,2,
55,55,70,1,transfer,2,1,0,30,ok,3,
90,90,100,0,resend,2,0,1,60,insufficient_funds,2,
110,110,120,1,transfer,3,0,1,5,forbidden,4,
130,130,140,1,statement,0,1,9,0,ok,5,3;1;0
130,130,140,1,statement,0,1,2,0,ok,5,3;1
135,135,145,1,balance,0,0,0,0,forbidden,5,
150,150,160,0,transfer,3,0,0,5,invalid,6,
170,170,,0,transfer,4,2,0,1,unknown,,
171,171,,0,transfer,5,2,0,2,unknown,,
172,172,,0,balance,0,2,0,0,unknown,,
180,180,190,1,transfer,4,3,1,7,ok,8,
200,200,210,0,balance,0,0,0,0,ok,9,71
"""

# What the checker must call it; then text of the journal or the record, and what replaces it.
LIES = {
    "last transfer dropped": ("lost transfer", "8,1,4,3,1,7,ok\n", ""),
    "decline dropped": ("lost transfer", "4,1,3,0,1,5,forbidden\n", ""),
    "answer at the end of time": ("lost transfer", "200,200,210,0,balance,0,0,0,0,ok,9,71",
                                  f"200,200,210,0,transfer,6,0,1,1,ok,{2**64 - 1},"),
    "answer with another outcome": ("answer differs", "1,0,30,ok,3,", "1,0,30,insufficient_funds,3,"),
    "answer with another amount": ("answer differs", "1,0,30,ok,3,", "1,0,31,ok,3,"),
    "answer with another's position": ("answer differs", "3,1,7,ok,8,", "3,1,7,ok,7,"),
    "resend gets a new verdict": ("answer differs", "resend,2,0,1,60,insufficient_funds", "resend,2,0,1,60,ok"),
    "overdraft": ("wrong verdict", "2,0,2,0,1,60,insufficient_funds", "2,0,2,0,1,60,ok"),
    "another institution's money": ("wrong verdict", "4,1,3,0,1,5,forbidden", "4,1,3,0,1,5,ok"),
    "money from nowhere": ("wrong verdict", "0,1,1,1,3,10,ok", "0,1,1,5,3,10,ok"),
    "money to nowhere": ("wrong verdict", "0,1,1,1,3,10,ok", "0,1,1,1,4,10,ok"),
    "needless decline": ("wrong verdict", "7,0,4,2,0,1,ok", "7,0,4,2,0,1,insufficient_funds"),
    "paid twice": ("id settled twice", "8,1,4,3,1,7,ok\n", "8,1,4,3,1,7,ok\n9,1,4,3,1,7,ok\n"),
    "old id paid twice": ("id settled twice", "8,1,4,3,1,7,ok\n", "8,1,4,3,1,7,ok\n9,1,2,1,0,30,ok\n"),
    "gateway reuses an id": ("id reused", "transfer,5,2,0,2", "transfer,1,2,0,2"),
    "forged transfer": ("invented transfer", "8,1,4,3,1,7,ok\n", "8,1,4,3,1,7,ok\n9,1,5,3,1,7,ok\n"),
    "forged gateway": ("invented transfer", "0,1,1,1,3,10,ok", "0,3,1,1,3,10,ok"),
    "unanswered transfer altered": ("altered transfer", "7,0,4,2,0,1,ok", "7,0,4,2,0,9,ok"),
    "position given twice": ("journal out of order", "6,0,3,0,0,5", "4,0,3,0,0,5"),
    "minted balance": ("wrong balance", "ok,9,71", "ok,9,72"),
    "balance sees its own position": ("wrong balance", "ok,2,40", "ok,1,40"),
    "refused read": ("wrong read outcome", "ok,2,40", "forbidden,2,"),
    "read of another institution": ("wrong read outcome", "forbidden,5,", "ok,5,70"),
    "statement starts at an older entry": ("wrong statement", "ok,5,3;1\n", "ok,5,1;0\n"),
    "statement ends early": ("wrong statement", "3;1;0", "3;1"),
    "statement is empty": ("wrong statement", "3;1;0", ""),
    "statement runs long": ("wrong statement", "1,9,0,ok,5,3;1;0", "1,2,0,ok,5,3;1;0"),
    "statement out of order": ("wrong statement", "3;1;0", "3;0;1"),
    "statement lists a decline": ("wrong statement", "3;1;0", "4;3;1;0"),
    "stale read of own write": ("not linearizable", "ok,2,40", "ok,1,100"),
    "stale read of another's write": ("not linearizable", "ok,9,71", "ok,8,71"),
    "read from before the run": ("not linearizable", "30,30,40,0,balance,0,0,0,0,ok,2,40",
                                 "1,1,40,0,balance,0,0,0,0,ok,0,100"),
    "read of the future": ("not linearizable", "ok,2,40", "ok,4,70"),
    "writes swapped": ("not linearizable", "50,50,80", "75,75,80"),
    "unanswered transfer settled before it was sent": ("not linearizable", "170,170,", "195,195,"),
}

MALFORMED = {
    "cut short": ("ok,9,71\n", "ok,9,7"),
    "answer without a position": ("60,ok,1,", "60,ok,,"),
    "balance without a value": ("ok,2,40", "ok,2,"),
    "negative balance": ("ok,2,40", "ok,2,-40"),
    "strange outcome": ("invalid,6,", "maybe,6,"),
    "answered before it was sent": ("10,10,20", "10,21,20"),
}


@pytest.fixture
def judge(tmp_path):
    def run(*flags, journal=JOURNAL, records=(RECORD,)):
        (tmp_path / "journal").write_text(journal)
        paths = [tmp_path / f"record-{number}" for number in range(len(records))]
        for path, record in zip(paths, records):
            path.write_text(f"{HEADER}\n{record}")
        return check_records(tmp_path / "journal", paths, *flags, check=False)

    return run


def planted(truth, lie):
    assert (JOURNAL + RECORD).count(truth) == 1
    return {"journal": JOURNAL.replace(truth, lie), "records": [RECORD.replace(truth, lie)]}


@pytest.mark.parametrize("rows_in_memory", [1, 4, 1000])
def test_accepts_the_truth_in_any_order(judge, rows_in_memory):
    rows = RECORD.splitlines(keepends=True)
    random.Random(rows_in_memory).shuffle(rows)
    result = judge("--rows-in-memory", rows_in_memory, records=["".join(rows)])
    assert result.returncode == 0, result.stderr
    assert result.stdout == "ok: 8 entries; answered 6 transfers, 1 resends, 5 reads; 3 unknown, of which 1 settled\n"


@pytest.mark.parametrize("name", LIES)
def test_rejects(judge, name):
    promise, truth, lie = LIES[name]
    result = judge("--rows-in-memory", 4, **planted(truth, lie))
    assert result.returncode == 1 and result.stderr.startswith(promise), result.stderr


def test_replaying_history_first_changes_no_judgement(judge):
    assert judge("--longest-statement", 3).stdout == judge().stdout
    assert judge("--longest-statement", 2).returncode == 2
    for promise, truth, lie in LIES.values():
        result = judge("--longest-statement", 9, **planted(truth, lie))
        assert result.returncode == 1 and result.stderr.startswith(promise), result.stderr


@pytest.mark.parametrize("name", MALFORMED)
def test_refuses_to_judge(judge, name):
    assert judge(**planted(*MALFORMED[name])).returncode == 2


def test_a_transfer_whose_id_was_never_learned_accounts_for_one_equal_entry(judge):
    record = RECORD.replace("transfer,4,2,0,1,unknown", "transfer,0,2,0,1,unknown").replace("transfer,5,", "transfer,0,")
    assert judge(records=[record]).stdout == judge().stdout
    assert judge(records=[record + "220,220,230,0,resend,4,2,0,1,ok,7,\n"]).returncode == 0
    # The equal one that was sent later cannot be it.
    assert judge(records=["195,195,,0,transfer,0,2,0,1,unknown,,\n" + record]).returncode == 0
    assert judge(records=[record.replace("170,170,", "195,195,")]).stderr.startswith("not linearizable")
    for journal in JOURNAL.replace("7,0,4,2,0,1,", "7,0,4,2,0,9,"), JOURNAL + "9,0,5,2,0,1,ok\n":
        assert judge(journal=journal, records=[record]).stderr.startswith("invented transfer")


def test_a_resend_that_pays_under_a_new_id_is_found_out(judge):
    result = judge(journal=JOURNAL + "9,1,5,3,1,7,ok\n", records=[RECORD + "220,220,230,1,resend,5,3,1,7,ok,9,\n"])
    assert result.returncode == 1 and result.stderr.startswith("resend paid again")


def test_records_have_clocks_of_their_own(judge):
    assert judge(records=[RECORD, "1,1,2,0,balance,0,0,0,0,ok,9,71\n"]).returncode == 0


def test_every_record_is_checked(judge):
    assert judge(records=[RECORD, "1,1,2,0,balance,0,0,0,0,ok,9,70\n"]).stderr.startswith("wrong balance")


def test_whole_journal_leaves_no_room_for_history(judge):
    assert judge("--whole-journal").stderr.startswith("invented transfer: entry 0,")


def test_entries_of_format_1_count_in_no_window(judge):
    def closing(paid):
        count, start = paid // 5, "2027-01-09T20:00:00.000000Z"
        return f"""\
position,time,window,sequence,type,outcome,member,gateway,id,debit,credit,amount,debit_member,credit_member,net,related,details,\
reference,end_to_end_id,remittance
0,{start},,,transfer,ok,0,0,1,0,1,5,0,1,,,,,,
1,{start},1,,transfer,ok,0,0,2,0,1,5,0,1,,,,,,
2,{start},1,,window,ok,0,,,,,,,,,,paid_count={count} paid={paid} received_count=0 received=0 net=-{paid} funded=0 defunded=0,,,
3,{start},1,,window,ok,1,,,,,,,,,,paid_count=0 paid=0 received_count={count} received={paid} net={paid} funded=0 defunded=0,,,
4,{start},1,,window_closed,ok,,,,,,,,,,,,,,
"""
    records = ["10,10,20,0,transfer,2,0,1,5,ok,1,\n"]
    assert judge(journal=closing(5), records=records).returncode == 0
    assert "its totals are wrong" in judge(journal=closing(10), records=records).stderr
