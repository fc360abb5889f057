# Idle `KV` shards kept expired outcomes

An independent test of splits under load found this.

**Symptom.** After 6M ascending `KV.PUT`s, idle nodes with `--memory-mib 128` used 219 MiB, also after a restart.

**Cause.** Only a later write removed a shard's expired outcomes, and each split copied them.

**Fix.** The leader of an idle shard with over 64 outcomes proposes an expired command every second until they are gone. Every release
treats that command alike. Removing them in the split instead would make the checksums of mixed releases differ.

**Test.** `IdleKeyValueShardsDropExpiredOutcomes`.

**Cost.** About five log entries for each shard after a burst of writes.
