# Through lanes, or through the leader?

**The problem.** In plain PBFT every request passes through the leader, in proposals of bounded size. A leader that stays just under
its timeout then decides the throughput. Lanes avoid that, for the price of a round of summaries.

**What was built.** Both, on the same replica: `attack/textbook/through_leader.cpp` sends each batch to the leader alone, which passes
on 1,024 requests at a time. `bench/measure.py lanes slow-leader` runs them side by side.
