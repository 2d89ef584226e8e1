# S28: Faulty seats' links keep the last piece of a checkpoint from a successor

**How it showed.** Two faulty seats of seven had four links each to a replica that was fetching a checkpoint, all older than the honest seats' links. With sites 30 ms apart, no honest seat was asked for the last piece in a minute.
It was reproduced in the fetching part alone, not in a cluster. By calculation, three faulty seats need no distance.

**Found by.** A review of the code.

**Cause.** A late piece was asked of one more link at a time, oldest first, and each request started the wait again. Eight links took so long that the first had ended its rest.

**Fix.** A piece is overdue once its first request has waited, or a false copy has come. From then on every source with room is asked, and nothing puts that off.

**Tests.** `HoardedPieces.*`.

**Cost.** The last few pieces may come from every source, where they came from two. It was not measured.
