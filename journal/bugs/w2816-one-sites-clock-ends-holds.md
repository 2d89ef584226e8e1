# W2816: One site's clock ends every member's short holds

**How it shows.** Of six seats on three sites, the leader's site is six minutes ahead for three seconds. The other four seats, a quorum, are right. The ledger takes the date, and a hold of five minutes can no longer be captured. Two wrong seats are more than f, but a site often has one source of time.

**Found by** a model testing wrong clocks and vacancies.

**Cause.** f+1 prepares make the other replicas skip their own clocks (`consensus/agreement.cpp`), and one site has that many.

**Proposed rule.** Take a date in the future only from f+k+1 seats.

**Open: not tried yet.**

**Test.** `test_one_sites_clock_ends_no_hold`, in `test_open_bugs_of_clocks.py` (*soak*), is expected to fail.
