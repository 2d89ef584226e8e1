"""A member's books, kept from its feed alone by a process that may be killed at any moment.

    bookkeeper.py URL FILE
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import keelhold

NO_TOTALS = {"paid": [0, 0], "received": [0, 0], "funded": 0, "defunded": 0}


def post(books, event):
    """It takes every event as new, so one that came twice or never would show in the sums."""
    own, accounts, totals = books["member"], books["accounts"], books["windows"][-1]
    books["feed"].append([event.sequence, event.position])
    if event.status == "declined":
        return
    for account, change in event.balance_changes(own).items():
        accounts[str(account)]["balance"] += change
    if event.status == "settled" and event.debit_member != event.credit_member:
        side = "paid" if event.debit_member == own else "received"
        totals[side] = [totals[side][0] + 1, totals[side][1] + event.amount]
    if event.type == "hold" and event.debit_member == own:
        books["holds"][str(event.position)] = [event.amount, event.credit_member]
        accounts[str(event.debit)]["reserved"] += event.amount
    elif event.type in ("capture", "void", "expiry") and event.debit_member == own:
        accounts[str(event.debit)]["reserved"] -= books["holds"].pop(str(event.hold))[0]
    elif event.type == "opening":
        accounts |= {str(event.account + n): {"balance": 0, "reserved": 0, "state": "active"} for n in range(event.count)}
    elif event.type == "account_state":
        accounts[str(event.account)]["state"] = event.state
    elif event.type in ("funding", "defunding"):
        totals[event.type.replace("ing", "ed")] += event.amount
    elif event.type == "limits":
        books["cap"] = event.changes.get("net_debit_cap", books["cap"])
    elif event.type in ("suspension", "resumption"):
        books["status"] = "suspended" if event.type == "suspension" else "active"
    elif event.type == "window":
        books["nets_told"].append(event.net)
        books["windows"].append(dict(NO_TOTALS))


def keep(url, file):
    books = json.loads(file.read_text())
    for page in keelhold.Gateway(url, patience=600).follow(books["cursor"]):
        for event in page.events:
            post(books, event)
        file.with_suffix(".new").write_text(json.dumps(books | {"cursor": page.next_after}))
        file.with_suffix(".new").replace(file)


class Bookkeeper:
    def __init__(self, cluster, member, url):
        shape = cluster.shape
        self._file = cluster.home / f"books-{member}.json"
        self._command = [sys.executable, "-P", __file__, url, self._file]
        opening = {"balance": shape.opening_balance, "reserved": 0, "state": "active"}
        self._file.write_text(json.dumps({
            "member": member, "cursor": "0", "feed": [], "holds": {}, "cap": None, "status": "active", "windows": [NO_TOTALS],
            "nets_told": [], "accounts": dict.fromkeys(range(member, shape.accounts, shape.institutions), opening)}))
        self.start()

    def start(self):
        self._process = subprocess.Popen(self._command, env=os.environ | {"PYTHONPATH": str(Path(keelhold.__file__).parents[1])})

    def kill(self):
        self._process.kill()
        assert self._process.wait() == -9, "the bookkeeper had ended by itself"

    def books(self):
        return json.loads(self._file.read_text())


if __name__ == "__main__":
    keep(sys.argv[1], Path(sys.argv[2]))
