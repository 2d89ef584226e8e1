# Withdrawing a motion

Topic: Operators

`keelhold admin withdraw FILE` drafts the motion that makes an abandoned one worthless, whatever its kind. Two wardens' keys that were signed for one term cancel each other, so
operators who simply start again are safe too. A list of wardens replaces another in the leases only if it shuts out every key that the other did.

**The problem.** Operators signed a warden's replacement, lost the new machine before `submit`, and proposed again. Both motions gave term 1. Verifiers compared only
terms, so the stolen key counted for ever, and beside one faulty seat it forged a receipt, even for a verifier that had `warden-list`.

The options were weighed on paper.

| Option | Why not |
|---|---|
| Motions expire | A lease carries its list for years, and an offline verifier cannot know when the list was submitted |
| An appointment counts once the ledger has executed it | A thief who has the motion submits it. And a verifier that has only the genesis file cannot check that it was executed |
| The later date wins a tie | Whoever writes the motion chooses the date, and safety would rest on a clock |
| The first key that is seen wins | The forger chooses the order within a receipt, and replicas would disagree for good |
| A tie ends both keys; a withdrawal takes a later term | Chosen |

What a verifier knows of a seat is now the same in whatever order it learns the lists. The price is that a thief with a motion that was never withdrawn can stop that seat's honest
warden, once, which raises an alarm. A signed key is a warden's key: with f more *wardens'* keys it still fools a verifier that has only the genesis file.

**Another fault of the kind.** "The newest list" was the one with the greatest sum of terms. Once a motion may skip terms, an abandoned list that gives one seat term 5 would have pushed a
true replacement of another seat out of every honest lease.

**The other kinds** needed little. An order's serial is spent by opening no accounts, which the ledger already journals as invalid; a new kind of entry would have touched the ledger, the
audit, the recovery and the TypeScript client for no new behaviour. A list of images is outbid by the present one under a higher number. Nothing can outbid a founding, because a rival
cluster shares no state with the true one. So its withdrawal is a signed statement that has to be handed out, as the new genesis file is.

Every scheme of "a higher number wins" has a highest number, and a cap only moves it. The words warn of any number above 100,000.
