# Trying files, officers and moves as a user
Topic: Checking and measuring

People who wrote none of it tried NACHA files, statements, delegations and lists of addresses on real processes, minutes after they were merged.
The four wrong answers that they found have entries among [the bugs](bugs/README.md): W1940 to W1943. These are the rest.

## Mended
| What happened | The rule now |
|---|---|
| A NACHA file paid again once its modifier `A` had become `a` | The format has only capitals there, so the modifier is read in capitals |
| `delegate --number`, in a directory that had not seen a dismissal, named the dismissed clerk again without a word | Without asking the cluster, nobody stays by default: it needs all officers, the threshold and the clerk |
| `recover --delegation` let a rival with the same number override the one that the directory had noted as in force | It refuses |
| A stale `gateway-public-keys` failed an audit that the last release passed | It fails only at an entry that needs those keys |
| The guide's way to move all doors cut off gateways of 0.3.2 at their next start | The guide has members upgrade first |
| `recover` said "Complete" although the directory's delegation showed that the disks were old, and called that delegation "in flight" | Logs that lack the restated delegation vouch for nothing, so numbers leap |
| A return to a routing number that its payer no longer has went to the rest of the file | It finds a payment whose trace number begins with that number, if a listing has changed since |
| A NACHA file without line ends was refused if it had UTF-8 padded by bytes | A line is cut by bytes if a record then begins at every 94th, and otherwise by characters |
| `admit-gateway --rights` suggested `--stop 18446744073709551615` | It says `--stop none` |

### What was weighed
**A delegation that the disks lack.** One that the directory has noted was in force, so the disks are old. One that is given as `--delegation` may never have been submitted, and then they are not. To tell those apart would give two operators different findings from the same disks, if one has the note and the other the motion. So both count as old, at the cost of a leap that was not needed. A new kind of flaw would have read better, but flaws are in the genesis file, which gateways of 0.3.2 must decode.

**A former routing number.** The ledger keeps none, and a listing's history is only in its own member's feed. To match on the trace number, account and amount alone could give a stranger's return to a member whose core system numbers its traces from 1. But a trace begins with its bank's routing number, so the return must name that. A payer that still has the number comes first.
That still paid the wrong member ([W2050](bugs/w2050-a-return-goes-to-the-wrong-member.md)), so such a match now stops the file.
Every return to a bank that is no member now needs a search too. To read 30 days of the feed for each would slow nearly every file of returns, so those go back only to the batch's effective date, which NACHA has a return copy from its original.

**Bytes or characters.** The size alone does not tell, since a file that counts characters and has 94 accented letters is a multiple of 94 bytes too.

## Not mended, and without a test
- Under a delegation, `admin` and `audit` of 0.3.2 say "no open door was found", which misleads. That is the old program's message, so only the changelog and the guide can warn of it.

## A test that lost a race
The test of a key in an HSM gave the signer the message and then a line end, through a pipe, and expected a wrong signature. But `pkcs11-tool` signs whatever its first read returns, so once in a while the signature was right. The longer message now goes through a file.
