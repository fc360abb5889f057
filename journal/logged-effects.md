# Replaying the log without loads

## Problem

The cold start of the deployment benchmark never recovered. After all nodes were killed, the cluster
served after 9.8 s, and then failed requests for 32 s at 25,000 operations a second per core.

Samples of `INFO` showed why. Dirty bytes grew for 35 s without a checkpoint, while each node loaded
3,000 keys a second. A follower that had applied its leader's effects had to load every key to replay
the same entries, and those keys had patches in many tables. No checkpoint starts during a replay, and
once a quarter of the cache is dirty, the node's leaders stop applying too.

## Options

| Option | Assessment |
|---|---|
| Checkpoint during the replay | It copies the unapplied entries on the reactor, and the loads remain. Not built. |
| Leaders send the effects of their own replay | It helps only if all nodes restart, and leaders still load. Not built. |
| Scan each shard before its replay, as when the data fits | It reads the whole store to replay a few seconds. Not built. |
| **Append each applied entry's effects to the shared log** | A replay then reads no key, on leaders or followers. |

Effects are a function of the entry and the state before it, so a logged one is valid whenever its
term and index match. They are written in groups of 8 KiB beside other records, and nothing waits for
them. They count toward the log limit of a checkpoint, which keeps the memory of a restart bounded. A
node whose data fits in its cache logs none.

Followers also used to replay 12 KiB in each reactor iteration, which falls behind when misses make the
iterations long. That amount now grows with the iteration. It was not measured separately.

## Results

`run_deployment.py --size 0.25 --cores-per-node 1 --mode cold-start` on a guest with 8 cores, one run
each. The second had newly imported data, which partitioned compaction had written, so not all of
the difference is due to this change.

| | Serves after | Failed requests | Backlog of requests ends after |
|---|--:|--:|--:|
| Replay with loads | 9.8 s | For 32 s | Not within 40 s |
| **Logged effects** | 1.3 s | None | 18 s |
