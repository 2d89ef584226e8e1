# R21: A public file comes back private

**How it showed.** After a power cut, `images/approved` had mode 0600. An agent that runs as another user cannot read it then, and starts no image.

**Found by** a run with real power cuts.

**Cause.** A public file was written, synced and renamed as a private one. Its mode was changed only then, and never synced.

**Fix.** The mode is set before the file is synced and gets its name.

**Tests.** `test_a_public_file_is_readable_before_it_has_its_name`.

**Cost.** None.
