# Replica transfers that fill a disk

Independent tests of the operator's procedures and of membership changes found this.

## Symptom

A node with a 256 MiB file system joined a cluster with 400 MiB of data. Balancing or repair filled it, and
it exited three to six times a minute. A merge copied a replica to a node that already answered `FULL`.

## Cause

Each leader compared its shard alone with the target's last reported headroom, while the target accepted
eight transfers for each reactor. The move before a merge checked nothing, and a manual move only `FULL`.

## Fix

- The target adds up the replicas that it has granted, and refuses a reservation beyond its headroom.
- Manual moves and merges reserve space too. An independent test found that this at first failed them when
  the link from the requesting node to the target was broken, so the shard's leader now relays the call then.
- Sizes are estimates, and a lagging voter's snapshot has no reservation. So the receiver also checks the
  free space before each chunk, and discards the transfer at half of the reserve. The same test found
  that this refused the snapshot that would have freed the disk after a mass delete, so one that shrinks a
  replica may go down to a sixteenth.

## Test and cost

`tests/cluster/transfer_space_test.cc`. A partly received replica counts twice, so a nearly full node takes
fewer at once, and a voter without room for its snapshot stays behind. Each chunk costs one `statvfs`, which
is unmeasured.
