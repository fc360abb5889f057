# An upgraded node could neither join nor go back

**Found by** an independent test of upgrades.

**Symptom.** In a node-by-node upgrade across a change of the peer protocol, the first node raised its
store's version and was then refused. The earlier program could no longer open that store.

**Cause.** The store opens before the first handshake.

**Fix.** Before it raises the version, a node reads the greeting at each `--join` address. It exits without
a change if one has an earlier protocol version. Converting only after a handshake would need a store that
replays without writing, and a full stop has no peer to ask.

**Not changed.** A `chgrp` of a store of release 0.1 still causes one quarantine at the upgrade. That store
has only its marker's change time as evidence, which a restore in place changes in the same way. Ignoring
it could lose writes. The quarantine ends once all nodes have started, as that upgrade requires anyway.

**Test.** `test_upgrade_check.py`.

**Cost.** Up to 2 s at the first start after an upgrade, if a join address is silent.
