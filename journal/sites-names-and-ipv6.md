# Sites, host names and IPv6

Topic: Operators

## The problem
A plan had only IPv4 addresses, and did not say where a seat was. Seven seats on three sites looked safe, and stop when the largest is lost.

## Sites
A site is only a name in the signed plan. No process acts on it, so it cannot be wrong in a way that matters while the cluster runs. Two spellings of one site would report a layout as safer than it is, so `deploy` refuses names that differ only in case or spaces.
It does not refuse a layout that a site's loss stops, since a trial has one site.

## Host names
| Option | Against |
|---|---|
| Every process looks names up | A sandbox has no resolver, and its guard allows addresses. Whoever runs the name server would choose where an intruder may connect |
| Agents look them up for their processes | The same, and gateways find the cluster by the genesis file, which holds addresses |
| **`deploy` looks them up once** | A machine that moves is handled as before, by its address |

The operators sign the addresses. Two traps are refused: the resolver reads `10.1` as 10.0.0.1, and Debian gives a machine's own name the address 127.0.1.1.

## IPv6
Addresses are in the genesis file and in leases, whose bytes must not change.

| Option | Against |
|---|---|
| A second kind of genesis file and lease | Every verifier would keep both for ever |
| Made-up IPv4 addresses, and a table that maps them | The table would have to reach every gateway beside the genesis file, and added hosts too |
| **255.255.255.255, and then 16 bytes** | Old bytes with that address no longer decode. Nothing can listen there, so no working host had it |

The guard reads an IPv4 address in IPv6's form as IPv4, and builds the kernel's address anew. Listeners share their room byte by byte among IPv6 networks too, so a /64 counts as one caller beside other networks.

## Surroundings
- **A strict umask** shut the units out of `hosts/` and `images/`. Setting 022 for the whole program would have opened the files that users ask for. So only folders that are made for a public file are opened, and `join` opens those above the homes.
- **A stop signal** makes the kernel repeat a call that waits for the network guard, and the second `bind` failed. The kernel's flag for killable waits needs Linux 5.19, and would make a paused process hard to stop. The guard now gives a repeat its first answer.
