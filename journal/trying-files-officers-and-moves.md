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

## Not mended, and without a test
- `recover` says "Complete: unless … rolled back" although the directory's delegation shows that the disks are old. It also calls the delegation that it restates "in flight".
- Under a delegation, `admin` and `audit` of 0.3.2 say "no open door was found", which misleads.
- A return to a routing number that its payer no longer has goes to the rest of the file.
- A NACHA file without line ends is refused if it has UTF-8 padded by bytes.
- `admit-gateway --rights` suggests `--stop 18446744073709551615`, where `--stop none` means the same.

## A test that lost a race
The test of a key in an HSM gave the signer the message and then a line end, through a pipe, and expected a wrong signature. But `pkcs11-tool` signs whatever its first read returns, so once in a while the signature was right. The longer message now goes through a file.
