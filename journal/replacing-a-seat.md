# Replacing a seat, and an operator

Topic: Operators

## A seat
Replacing a lost seat worked, but took eight keys and a hand-edited `warden.toml`, and no page had the steps. `join` refused a host whose key the founding did not name, so its `agent.toml` had to be copied by hand too.

| Option | Against |
|---|---|
| One command makes every key in the office, and the homes are copied out | Whoever runs it holds the seat. Keys are made where they are used |
| The operators sign the hosts' keys too | Every lease carries the list of wardens, and has no room. A warden can lease any process anyway, so it would protect nothing |
| `join` takes any key under a known name | At a founding, an unknown key is the sign that the plan was tampered with |
| **`join --replacement` prints the key, and `replace-seat` gives the keys to the warden** | An owner still carries one line for each host |

`--keep-warden` is there because hosts alone are the warden's business, and need no motion.

## An operator
Hosts, gateways and receipts check images and wardens against the genesis file alone. So a list of operators in the ledger would leave a stolen key all its power, and a new list needs a new genesis file, which `recover` makes.

The risk is a founding that lists the old operators beside a thief's keys, and that only the thief has signed. So a reader who names its own cluster counts only signatures by keys that are in both lists.
The threshold stays as it was. A plan's default cannot be told from a choice, and a recovery must not lower it by accident.
