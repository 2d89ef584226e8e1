# G672: A renewed certificate that was unreadable for a moment is never loaded

**How it showed.** Root put new files in place, and ran `chown` two seconds later. The old certificate stayed in use.

**Found by** a model testing the clients, on real processes.

**Cause.** A failed load noted the modification times as loaded, and `chown` does not change them.

**Fix.** After a failure every check tries again, and warns only if the reason is new.

**Rejected.** Watching the change time too: a directory's permissions can be the cause as well.

**Cost.** Two small reads a second while it fails.

**Tests.** `test_a_certificate_is_loaded_once_it_can_be_though_its_date_stays`.
