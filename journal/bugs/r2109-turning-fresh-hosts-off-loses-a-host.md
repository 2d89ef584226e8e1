# R2109: Turning fresh hosts off loses a host

**How it showed.** The recycler was stopped while its program made a host, and fresh hosts were turned off. That host stayed silent for good. Once they were on again, it kept every other replica host from being replaced.

**Found by** a model testing fresh hosts.

**Cause.** Without fresh hosts, a host that was away counted as used, and that was saved. Only a host that answers is cleared, so none was ever made in its place.

**Fix.** A host that is away stays so until it answers. It gets no disk meanwhile, as `spec/host_keys.py` asks of any cleared host. While fresh hosts are off, it raises `host_silent`.

**Test.** `FreshHosts.AHostThatWasHalfMadeWhenTheyWereTurnedOffIsMadeOnceTheyAreOnAgain`.
