# C4: Frames of closed links fill a replica's memory

**How it showed.** One hostile seat linked again and again as a new vault, and sent one malformed frame of 4 MiB on each link. An honest replica grew past 3 GB.

**Found by** a review at commit cfc5235.

**Cause.** Large frames waited for a decoder in a queue with no bound, also when their link had closed. Each took 256 MB and a tenth of a second to refuse,
and the pace was charged for its bytes alone.

**Fix.** A frame waits with its link, and goes when the link does. A seat has at most two of a carrier's four decoders, so others' frames do not wait behind
its queue. What a refused frame made the decoder allocate is charged to its seat's pace.

**What was left.** A frame could still decode to 64 times its size, until [C17's fix](c17-a-frame-decodes-to-64-times-its-size.md).

**Tests.** `Decoders.*`; in the soak, `test_a_hostile_seat_fills_a_replicas_memory_with_undecoded_frames.py`.

**Cost.** One seat's large frames are decoded two at a time, not four.
