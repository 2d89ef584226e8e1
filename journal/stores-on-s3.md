# Stores on S3
Topic: History

## The problem
A directory keeps history from every sandbox, but not from root on its host. An attacker with root who moves from seat to seat can empty each store before the last one has refilled, which takes days for a long journal.
[The design of stores](write-once-history.md) therefore wanted a bucket with object lock for production. Three things were open: whether a lock really holds, who gets the key, and how libcurl gets into a product whose programs need no shared library.

## Does a lock hold?
Three servers were tried on loopback, with a Python client and the bucket owner's key.

| Server | A COMPLIANCE lock | `If-None-Match: *` | A policy that denies everybody |
|---|---|---|---|
| radosgw 16.2, from Debian | **Fails:** extend the lock to 2107, and the delete then works | Ignored | Holds, and closes that hole |
| SeaweedFS 4.18 | Holds | One winner in 40 of 40 races | Holds |
| MinIO 2025-01 | Holds | One winner in 40 of 40 | Does not bind the root key, the only one tried |

On all three, a plain PUT hides a locked object from a GET by name. So:
- `store seal` sets a lock **and** a policy, and then tests them instead of believing the settings. Its probes write each setting back as it stands, so on a bucket that turns out to be unsealed they weaken nothing. Only `AccessDenied` counts as a refusal: a 503 proves nothing.
- It refuses a bucket that is not empty. A mistyped name would otherwise make somebody's data undeletable.
- Readers list versions. The writer looks before it writes, since on radosgw a broken checker could otherwise bury a good object under more versions than a reader tries.

## Who gets the key
| Option | For | Against |
|---|---|---|
| A read-only key in vault and checker, and the write key in the agent, as first designed | No further process | The checker needs a network. A stolen read key outlives every rebuild, and reads the whole journal from anywhere. Set-up needs a second user, which each server makes in its own way, and nothing shows that this key is really read-only |
| URLs that the agent signs | No key in a sandbox | Still a network, TLS and an XML parser in both sandboxes |
| libcurl in the agent | One process fewer | Debian's libcurl needs about thirty shared libraries, and `keelhold` is also the warden, and runs on a bare system |
| **A process for the bucket, reached over inherited sockets** | No sandbox has a key of any kind, or reaches the service. Only `keelhold-store` links libcurl, and `audit` and `recover` start the same process | One more copy of each byte, and an unsandboxed process that parses a hostile vault's requests: at most 2 KiB of fixed fields, and one string that is escaped |

The last was built. The agent's writer still stands in front of it, so rights and rate are enforced in one place for both back ends. The process lives as long as one vault, which is also how a new key takes effect.

## A service that fails
- A failed read is never absence or damage. Only `NoSuchKey` and `NoSuchVersion` prove absence: a 404 for the bucket does not, nor does a 200 that is not a listing.
- What fails quickly is tried three times. The vault takes an object that fails twice while others work for a bad sector, and in a locked bucket each needless repair stays for ten years.
- A request gets 5 s. A new vault looks for up to 1,500 objects, 16 at a time, which on a server that hangs would take eight minutes. So once nothing has been answered for a whole timeout, calls fail at once for 2 s.

## Wrong guesses, and what was left out
- radosgw was expected to be too slow to start for each test, with SeaweedFS for the quick ones. With its disk in memory and four placement groups it is up in 1.3 s, so every test has its own.
- The first version gave a sandbox the name of the bucket's file for its store, and left it unmounted. Every leased process opens its directory, so the vault never started. It now gets an empty stand-in, and does not learn where the key is.
- libcurl 7.88 signs a query as it is given, so the client sorts and escapes it.
- The design had a cache of 2 GB for the newest segments. It was not built: replicas keep the newest four, headers are cached already, and the scrub must not read from a cache. Its gain on a distant service was not measured.
- AWS was not tried.
