# W2815: One cut-off site is reported as an outage

**How it shows.** Of six or nine seats on three sites, one site loses its links to the others. Every request is answered within 2 s. `status` says that -4 seats are to spare, with `replica_unreached` at every seat, and `keelhold_stalled_seconds` grows. One lossy site raises `link_lossy` everywhere.

**Found by** a model testing the core.

**Cause.** f+1 seats are believed, and one site has that many (`cluster/diagnosis.cpp`, `cluster/lossy_links.cpp`, `console/overview.cpp`).

**Proposed rule.** Blame a seat or the cluster only on the word of f+k+1 seats.

**Open: not tried yet.**

**Test.** `test_one_cut_off_site_is_not_called_an_outage`, in `test_open_bugs_of_hosts.py` (*soak*), is expected to fail.
