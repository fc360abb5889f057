# A node whose table reads or checkpoints hung kept its leaders

Found by an independent test of suspected losses. [slow-nodes.md](slow-nodes.md) has an earlier attempt.

## Symptom and cause

With the table reads or the engine's syncs of one node blocked, that node still led after 40 s. 13 and 31 of 75 requests
on a healthy node failed, and `status` was healthy. Only the log's progress was monitored.

## Fix

Each read, write, sync, creation, link, rename and deletion of a store's files, asynchronous reads included, counts as
a pending `DiskOperation`. So does each load, each client's scan, and each pause of applying for a checkpoint. If
operations of both kinds are pending for 10 s, the node disconnects from its peers until one kind completes, as it does
after 2 s for its log. The peers
elect new leaders, so no transfer is needed, which is where the earlier attempt failed. The timeout doubles after each
stall, so that uniformly slow disks still make progress.

The age of a checkpoint would be the wrong signal: checkpoints wait for compactions on all nodes of an overloaded
cluster.

An independent test found two faults in the first version. It counted only reads, writes and syncs, and so missed a hung
`open`, `link` or `unlink`. And it disconnected for a hung call alone, so background syncs that hung on two nodes
stopped a cluster in which no request waited for them.

## Test

`test_node_with_blocked_engine_loses_its_leaders_and_returns` and
`test_blocked_checkpoints_that_delay_no_request_stop_no_node`. Their library cannot block an asynchronous read inside the
kernel, so that path is untested.

## Cost

Two atomic updates for each disk operation, unmeasured. A node whose requests wait for one hung call stops serving all of its
replicated shards. If that happens on a majority, reads of cached data fail too.
