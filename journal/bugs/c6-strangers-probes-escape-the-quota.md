# C6: Strangers' probes escape the quota

**How it showed.** 200 strangers at a door, each writing 5,000 probes a second, took its memory up by hundreds of MB and made every member wait.

**Found by** a review at commit cfc5235.

**Cause.** The quota works by not reading a caller. One read brings 64 KiB, which is 5,000 probes, and each was answered with several leases before the pause began.

**Fix.** Once a probe is answered, the next on that connection is not until the caller's pause is over (`Ingress::may_answer_probe`). So a caller within its quota loses
nothing, and one beyond it, even a warden, still gets one answer from each read. It holds at doors and at replicas.

That was not enough: a door still reached 160 MB once, with the decoded probes waiting in its inbox. Since a connection's turn is bounded in frames too
([C7](c7-tiny-records-stall-a-door.md)), the worst of three runs was 58 MB.

That alone left two places with no quota at all, since they cannot tell a stranger from a gateway: a door that is not open, and a replica that is its own door. The same flood
took the first to 195 MB, and the second to 337 MB, with members waiting ten times as long. Now whatever such a caller sends is charged to the strangers. Only its handshake is free.

**Tests.** `test_strangers_probes_escape_the_quota.py`, `NewDoor.AnswersOnlyAQuotaOfProbesWhileItKnowsNoGateway`.

**Cost.** A throttled caller's other probes get no answer. Callers repeat them anyway. In those two places, during a flood, a gateway that has not named itself yet may be
left unread for a second.
