# R11: A later list of wardens stalls a new warden

**How it showed.** A thief left with a seat's agents a valid list that named the new warden and a later replacement. The new warden never saved a state.

**Found by** a review at commit cfc5235.

**Cause.** It left alone every agent that knew more than its first state did. It learned the later list, but could write that only once the first state was witnessed.

**Fix.** Once the list that it will write next has their news, it gives those agents the first state's record together with that list. So the news stays with them through any restart. A state that is
witnessed in this way is not called saved, and is never acted on or vouched for. It only allows the next to be written.
Writing the next state without witnesses was the rival: an old copy of the state could then count its way past the real one.

**Tests.** The scenarios `LaterLists.*`, and `StateStores.ANewWardenSavesNoState*` in `unit_warden`. The change is argued in [the safety argument](../../docs/internals/safety.md), and is in [the model](../../spec/README.md#a-replaced-warden), which fails if those agents lose the list or that state is called saved.

**Cost.** None.
