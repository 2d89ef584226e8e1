# Rolling upgrades
Topic: Operators

## The problem
Format 2 needed a stopped cluster, and the next change would have too. The codec is canonical and refuses any trailing byte, so one new field in a report makes an old agent hang up on its replica.
We saw that by accident, with a stale image beside a new agent: the seat's processes ended three times in a second, and the log said only "the control channel was closed". `status` showed no release at all.

## How a message grows
| Option | Why, or why not |
|---|---|
| Tagged fields, as in Protocol Buffers | The codec defines signed bytes, and a value must have one encoding. It would be a second codec for links |
| Ignore trailing bytes | Only the outermost struct could grow. A replica's report lies inside a list, inside an agent's report, and is what changes most |
| Send nothing new until the ledger's version is raised | Needed for rules and records. But agents and witnesses do not know the ledger's version, and a field still needs a decoder that knows whether it is there |
| **A version for each link, and fields that are marked with theirs** | Chosen. A new field is one line, at any depth. A type without such a field never reads the version |

An unknown kind of message could have been skipped by its receiver. We have the sender drop it, so that whatever does not decode is still malformed.

Stored records have no link to give them a version, and most exist already without one. They grow by a last field that has no bytes until it is set, which a release does only after the ledger's version is raised.
That is what lets a seat go back until then.

## The greeting
The range is a last field of the key's proof, so every TLS link got it in one place. A dialler may leave it out, and is then told none, so a client that was written from the wire protocol's page works on.
The listener answers before it refuses, or a member with too old a gateway would see only a hang-up.

The pipe to an agent has no handshake. The answer to `Born` is a `Grant`, which wardens store, so it could not carry the agent's range. The agent passes that as an argument.

## Raising the version
Replicas could vote on their versions in the ledger, so that it refuses an early order itself. That would leave out wardens, agents, doors and vaults, and change the rules for a check that needs no agreement.
So the command asks the wardens. A faulty seat can claim to be old for ever, which is why f seats may be ignored. One that falsely claims to be new stops only itself.

## The second build
We wanted a few objects compiled differently, so that CI could afford it. But a real change is to structs in headers that nearly every file includes. One that is confined to a `.cpp` would test a path that no release takes.
So the test edits a copy of the source, compiles all of it, and is part of the soak. CI checks that the edits still apply, and has unit tests of the greeting and the codec.

## Measured
Two runs with four seats, 3,000 rows a second and a rebuild period of 60 s, on 32 cores that other work kept three to four times oversubscribed. Each restarts every seat, takes one back to the old release and forward again,
replaces the images and two gateways, and raises the version.

| | Rows, all answered | Longest wait | Payments through HTTP | Longest wait |
|---|---|---|---|---|
| First | 471,786 | 297 ms | 2,581 | 194 ms |
| Second | 466,837 | 312 ms | 2,492 | 181 ms |

The checker judged the second. The first ended before that, since the made-up release's audit did not know version 3.

We had also guessed that `keelhold rebuild` replaces a seat's vault. It does not, so new images take a whole period.
