# One unreadable sector makes a node exit after every start

Found by an independent test of suspected losses. **Open:** the fix was reverted.

## Symptom and cause

One sector of a table returned `EIO`. The node exited about a second after each start, five times in six seconds.
Every failed read counts as a failure of the system and stops the node, and the next start reads the sector again.
A later test showed the same for the log, the manifest, `CURRENT`, `ENGINE_SEQUENCE` and the metadata file.

## The failed attempt

Commit c46967c took a table block for damaged if its read failed ten times over a second, while another page of the
table was readable after each failure. The node kept running, and a snapshot replaced the replica.

An independent test then failed one page for 6 s. With one replica, or with that fault on all three, the shard stayed
unavailable for good although every byte was intact, and `shard recover` found no replica. One unavailable object of a
striped or network volume looks the same. Without the change, the nodes exit and serve every key after a restart.
That loss is worse than a node that stays down, and a longer probe would only move the threshold.

A safe fix must keep unreadable blocks apart from damaged ones: compactions must not discard them, a later successful
read must restore the replica, and only a finished snapshot may give them up. Today a replica's damage is permanent, and
it stops applying its log.

## Tests

`test_replica_with_bad_sector_is_replaced` is expected to fail. `test_temporary_read_failure_records_no_damage` fails
with the reverted change, and any new attempt must preserve its data.
