# A growing network delay stopped every node

**Found by** an independent test of replication.

**Symptom.** With a delay that grew by 120 ms each second, all nodes exited and blamed their clocks.

**Cause.** A node compared the arrival times of heartbeats with their send times, in which a growing queue
looks like a fast local clock.

**Fix.** A heartbeat carries the sign that its sender measures, at half of the tolerance. A wrong clock
gives the two nodes opposite signs, and a delay does not. Only opposite signs count.

**Test.** `TransportTest.GrowingNetworkDelayStopsNoNode`.

**Cost.** Four bytes in a heartbeat. Peers of the previous release send no sign and no longer count.
