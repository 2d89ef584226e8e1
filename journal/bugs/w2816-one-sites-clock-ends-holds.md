# W2816: One site's clock ends every member's short holds

**How it shows.** Of six seats on three sites, the leader's site is six minutes ahead for three seconds. The other four seats, a quorum, are right. The ledger takes the date, and a hold of five minutes can no longer be captured. Two wrong seats are more than f, but a site often has one source of time.

**Found by** a model testing wrong clocks and vacancies.

**Cause.** f+1 prepares make the other replicas skip their own clocks (`consensus/agreement.cpp`), and one site has that many.

**Fix.** A replica takes a date that is over 4 s ahead of its own clock only from f+k+1 prepares. Until then the wait counts against the leader, even if the block is adopted. Without spares nothing changes.

**A wrong guess.** The first fix asked for f+k+1 for any future date, and its model agreed. `keelhold-sim --spares --seed 4` then deposed an honest leader: of the quorum whose clocks had reached its date, one was hostile and one had just died. The model had left that out, and now has it.

**Cost.** One site can still put the ledger's time 4 s ahead, as right clocks can.

**Tests.** `spec/dates.py`, `SiteClocks.*`, and `test_one_sites_clock_ends_no_hold` (*soak*).
