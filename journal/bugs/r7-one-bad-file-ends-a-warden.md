# R7: One agent's word, or one flipped bit, ends a warden

**How it showed.** A healthy warden stopped for good when one door host showed another seat's record, or when one bit of its `key` flipped.

**Found by** a review at commit cfc5235.

**Cause.** Any agent could claim to have witnessed a later state: a record was unsigned, and named no seat. The key was stored once.

**Fix.** A warden signs each record, with its seat, and believes only its own signature. An agent drops another seat's record as it starts. From its first start the warden keeps its key
twice in the same file, takes the copy that matches its appointment, and repairs the other.

**Tests.** `test_one_bad_file_ends_a_warden_for_good.py`, and `StateStores.OneAgentShows*` in `unit_warden`.

**Cost.** One signature for each state that is saved. Records and a warden's key file have a new format. Both copies of the key share a sector, so losing that, or the file, still means replacing the warden.
