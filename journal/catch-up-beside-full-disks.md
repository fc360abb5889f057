# Open: no recovery beside nearly full leaders

The fault suite found this on an overloaded machine. With seed 3, `test_faults_with_data_beyond_the_cache` was not healthy
90 s after a kill of all nodes.

Two of the three nodes moved in and out of their disk reserves, and kept logging that a lagging replica will need a
snapshot. That suggests that they discard the entries which the replica needs after each snapshot, as in
[an earlier failure](catch-up.md#snapshots-that-repeated). The [larger disk use](cost-of-fixes.md) may make it more frequent.

No fix was tried, and no test shows it reliably.
