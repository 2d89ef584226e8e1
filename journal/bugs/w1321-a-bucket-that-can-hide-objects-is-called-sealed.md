# W1321: A bucket that can hide its objects is called sealed

**How it showed.** `store seal` and `store check` passed a bucket with a rule that expires objects after 30 days, and one whose policy named two of the seal's 15 actions. The seal also left encryption and replication to the seat's key.

**Found by** a model reviewing the code against S3's documentation, with a mock. The tests now show the first two on radosgw 16.2.

**Cause.** The proof tried seven harmful requests, and believed the rest. No request can show a lifecycle rule, and some cannot be tried without harm, such as deleting the policy.

**Fix.** Both commands read the settings too. The bucket must have no lifecycle rule, and its policy must deny each of 18 actions to everybody, for all objects and with no condition.
The seal now denies by patterns, which also cover a service's own actions. `seal` takes a bucket that is in use if it has the probe object and no policy, so an earlier seal can be renewed.

**What failed on radosgw.**

| Tried | Result |
|---|---|
| Deny everything but get, list and put, with `NotAction` | The policy is accepted, and **denies nothing:** deleting an object and the policy both worked |
| Name `s3:PutEncryptionConfiguration` | Refused, as is any action that it lacks |
| `s3:Put*Configuration` | Refused: its `*` does not backtrack, and stops at the `c` in `Lifecycle` or `Replication` |
| `s3:Put*guration` | Accepted, and it denies lifecycle rules |

Since a service may read a pattern otherwise than we do, the proof also tries to remove the lifecycle rules, of which there are none.

**Rejected.** A second key for the seat, which may only get, list and put. Each service makes users in its own way, and nothing would show that the key is so limited.

**Cost.** A bucket that an earlier release sealed fails `store check` until an administrator has removed its policy, and `seal` has run again. Its vault goes on meanwhile.

**Not tried.** AWS. radosgw 16 has no default encryption, and replicates only between sites, so neither denial was exercised.

**Test.** `test_a_lifecycle_rule_or_a_weaker_policy_is_no_seal`.
