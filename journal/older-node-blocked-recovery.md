# Open: an older node blocks the recovery of a damaged replica

An independent test of recovery found this during an upgrade: `shard recover` made no progress on a damaged replica of an upgraded node.

The plan listed an older node's replica as a source of damaged keys. That node refuses the call, which failed the whole step.

Omitting such sources was tried and undone. The recovery then succeeded, but 34 reads differed from the acknowledged state,
whereas none did if the older node was upgraded first. `OlderNodeNeitherBlocksARecoveryNorLosesItsKeys` is the expected failure,
and rejects that attempt too.
