# An upgraded node could neither join nor go back

**Found by** an independent test of upgrades.

**Symptom.** In a node-by-node upgrade across a change of the peer protocol, the first node raised its
store's version and was then refused. The earlier program could no longer open that store.

**Cause.** The store opens before the first handshake.

**Fix.** Before it raises the version, a node reads the greeting at each `--join` address. It exits without
a change if one has an earlier protocol version. Converting only after a handshake would need a store that
replays without writing, and a full stop has no peer to ask.

**Test.** `test_upgrade_check.py`.

**Cost.** Up to 2 s at the first start after an upgrade, if a join address is silent.
