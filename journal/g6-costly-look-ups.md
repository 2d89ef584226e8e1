# G6: One key holds up all history with costly look-ups

**How it showed.** One gateway key left an id open and looked it up 32 times a second at each door. Other members' old verdicts and statements waited until 35 s after it had stopped.

**Cause.** Such a look-up searches every segment (`vault/shelf.cpp`), and is charged like any other.

**Open.** No fix has been tried. Look-ups should be charged by the segments that they search, and abandoned ones dropped. Capping the search would lose true verdicts.

**Tests.** `CostlyLookUps.*`, with a short journal, and `SoakCostlyLookUps.*`. Their cases with id 4000 are expected to fail.
