# A change of owner quarantined the stores of release 0.1

**Found by** an independent test of upgrades.

**Symptom.** Two nodes of three were stopped, got a `chgrp -R` and were upgraded. Both counted as copies, and served
nothing until the third started.

**Cause.** Release 0.1 records its marker's change time, which both `chgrp` and a restore in place alter.

**Fix.** The change time is ignored after a clean stop. Birth times show that, and no restore can set them:

- Every start replaces the marker, so its inode limits a copy to the last run.
- Every second with a write replaces `progress`. The record of an earlier copy is older than that inode.
- A clean stop replaces `metadata` after `progress`.

Ignoring the change time altogether would have accepted any copy of the last run.

**Limits.** After a crash, `chgrp` leaves the same files as the restore of a copy from the last second, so the store is still
quarantined. A crash within a second of a metadata change looks like a clean stop; a copy from that second, restored in place
directly before the upgrade, is then detected only by the peers.

**Test.** `Version1StoreTest`, which has the crash as an expected failure.

**Cost.** None in speed or format.
