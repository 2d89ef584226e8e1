# Watching processes that may lie

Topic: Processes

**The problem.** Every process should have metrics and a log. But a replica may be the attacker's, it has another address after each
rebuild, and its logic thread is what every transfer waits for. Wardens and agents are the trusted parts, so whatever they listen to is a way in.

**Where to scrape.** These were weighed on paper.

| Option | Against it |
|---|---|
| `/metrics` on every process | Prometheus must chase the leases. A replica writes its own labels, so it can pose as another seat, or send a million series |
| `/metrics` on agents and wardens | An HTTP parser without authentication, in the processes that hold a seat's keys. 28 more ports in the smallest cluster |
| A file for node_exporter | Another daemon on each machine, and nobody to compare the seats |
| **The reports that exist already, served by the console** | A seat whose warden is down has no metrics, and the console must be watched itself |

The last has no new listener in the cluster, and a scrape costs it nothing, since the console asks once a second whoever looks. A replica's report is
numbers in fixed places, so it cannot name a series at all. What it pays is a clock reading and a bucket for each request. Both drawbacks raise an alert.

prometheus-cpp was left out: Debian has it only as shared libraries, and its registry keeps state, where we only write out a snapshot.

**The slowest 1%.** Adding up all doors' histograms gives the true figure, and lets one door make it anything. So each door's is taken apart, and the f
slowest are dropped. That hides one slow door, which its gateways leave anyway, and needs 2f+1 doors with traffic. A gateway of the console's own would
measure the whole way, but needs a key that can spend.

**Logs.** A replica used to inherit its agent's standard error, so it could write lines as the agent, or fill the journal. Now it has a pipe, and the agent
wraps each line. The replica writes "level message" and not JSON, so that the agent need parse nothing.

**What we got wrong.**
- Alerting on alarms was to be enough. But in the demo a replica that is caught is replaced within 0.4 s, so no scrape would ever see `replica_faulty`. Hence the
  alerts on evidence, and on more rebuilds than the schedule asks for.
- "Serving" first meant that 2f+1 replicas say that they vote. They also say so when they cannot hear each other, and a journal stands still at night too.
  So each door now tells how long a request has been waiting.
- The warden first looked for alarms to log twice a second. A test then saw one on the console that was in no log. Now it logs whatever it hands out.
- That log at once showed a false `slow_copy` at every first start, of 57 years.
- The window of vulnerability was 2 s short of the threat model's, and left out a predecessor's disk that was still kept.
