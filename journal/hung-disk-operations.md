# A node whose table reads or checkpoints hung kept its leaders

Found by an independent test of suspected losses. [slow-nodes.md](slow-nodes.md) has an earlier attempt.

## Symptom and cause

With the table reads or the engine's syncs of one node blocked, that node still led after 40 s. 13 and 31 of 75 requests
on a healthy node failed, and `status` was healthy. Only the log's progress was monitored.

## Fix

Each read, write and sync of a store's files, asynchronous reads included, counts as a pending `DiskOperation`. If one
is pending for 10 s, the node disconnects from its peers until it completes, as it does after 2 s for its log. The peers
elect new leaders, so no transfer is needed, which is where the earlier attempt failed. The timeout doubles after each
stall, so that uniformly slow disks still make progress.

The age of a checkpoint would be the wrong signal: checkpoints wait for compactions on all nodes of an overloaded
cluster. Most calls that open, rename or delete files are not counted.

## Test

`test_node_with_blocked_engine_loses_its_leaders_and_returns`. Its library cannot block an asynchronous read inside the
kernel, so that path is untested.

## Cost

Two atomic updates for each disk operation, unmeasured. A node with one hung call stops serving all of its replicated shards.
