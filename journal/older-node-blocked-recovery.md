# An older node blocked the recovery of a damaged replica

An independent test of recovery found this during an upgrade: `shard recover` made no progress on a damaged replica of an upgraded node.

The plan listed an older node's replica as a source of damaged keys. That node refuses the call, which failed the whole step.
The plan now omits such sources, so an older node still supplies no single blocks. `OlderNodeIsNotAskedForDamagedKeys` is the test.
