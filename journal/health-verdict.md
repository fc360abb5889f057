# One verdict on the cluster's health

Independent tests of membership changes and of the dashboard found this.

`status` said healthy, and `--wait-healthy` succeeded, while adds got `FULL`. After a dead node's repair,
the dashboard said Degraded and `status` healthy. The server counted only unavailable and under-replicated
shards, and the page added conditions of its own.

The server now computes the `condition` that both show. `healthy` is false while a full node has a replica.
It stays true beside a dead node whose replicas are rebuilt, because scripts wait for a repair with
`--wait-healthy`; `status` then prints "degraded".

`tests/integration/test_dashboard.py` and `src/server/monitoring/cluster_json_test.cc` test it. A
rollout that waits for `healthy` now stops while a disk is full.
