"""Pays 25.00 from account 0 to account 1, and checks the receipt. A second run with the same key pays nothing.

    python3 example.py http://127.0.0.1:8470 /tmp/bank/genesis [KEY]
"""

import sys
from pathlib import Path

from keelhold import Gateway, Payment, new_key, verify_receipt

url, genesis_file, *given = sys.argv[1:]
# A real program stores the key with its order, before it sends anything.
key = given[0] if given else new_key()
print(f"The key is {key}.", file=sys.stderr)

with Gateway(url) as gateway:
    outcome = gateway.transfer(key, Payment(debit=0, credit=1, amount=2500, reference="rent"))
    if outcome.status == "settled":
        # The payee can do this too, and need not trust us or any one replica.
        proof = verify_receipt(Path(genesis_file).read_bytes(), gateway.entry_receipt(outcome.position))
        print(f"Seats {proof.seats} attest that {proof.entry.amount} moved at position {proof.position}.")
    elif outcome.status == "declined":
        print(f"Declined: {outcome.reason}.")
    else:
        print(f"{outcome.status}: {outcome.detail}")
    print(f"Account 0 holds {gateway.balance(0).balance}.")
