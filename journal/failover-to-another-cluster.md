# `import` failed over into another cluster

An independent test of the tools' failover found this regression. With one outdated `--address` entry and an outage,
`import` wrote 8,050 of 10,000 edges to another cluster and succeeded.

The pool appended the given addresses to the discovered ones, but checks the cluster ID only of the latter. It now uses
only those. The test is `test_import_does_not_fail_over_to_another_cluster`.

The ID was also unchecked when a connection was opened again, or if discovery found no address. Every connection of a
data tool now compares it, which costs one `INFO` request. The test is
`test_import_waits_while_its_address_belongs_to_another_cluster`. Other programs choose with `ClientOptions::cluster_id`:
no default is safe for them, because an application may be meant to follow its DNS name to a restored cluster.

Using only the discovered addresses made `backup` fail after 60 s although a node of its `--address` list had returned,
which an independent test saw twice. As every connection now checks the ID, the given addresses follow the discovered ones
again. The test is `test_backup_fails_over_to_an_address_that_was_down_at_its_start`.

A further test found that `import` then exited with `NOAUTH` during an outage if the other cluster had a users file. A client with
a cluster ID now skips a node that refuses its credentials. The cost: a revoked password ends a data tool at once only if every
address refuses it, and otherwise after the retry timeout. The test is `test_import_skips_another_cluster_that_requires_a_password`.

An independent test of the clients found that `RoutingClient` did not check the addresses that it had discovered. After one passed to
another cluster, about 50 of 700 acknowledged adds went there. It now takes the ID with each refresh of its routes, which costs one
`INFO` request then and for each connection. The test is `SendsNothingToARouteThatLeadsToAnotherCluster`. A further test showed that it
still follows a configured address to another cluster, like a `Client`; that needs `ClientOptions::cluster_id`, for the reason above.

The same test found that `status --wait-healthy` could fail over to another cluster and succeed, and that an outdated address ended `import`
if it replied with an error, as a Redis server can. The wait now keeps the ID of its first report, and the client skips such an address. The tests are
`test_wait_for_health_ignores_another_cluster` and `SkipsAnAddressThatNowBelongsToAnotherRespServer`.

## Pinning by default

The reason above for having no default was wrong. Following a name to a restored cluster is rare and planned, and costs a
new client object. Following it by accident writes acknowledged data into the wrong cluster. So every client now keeps the
first ID that it sees, and `DoesNotFailOverToAnotherClusterByDefault` passes.

`INFO cluster` replaces the handshake's `PING`, so the check costs no round trip, and unlike `INFO` it does not wait for
the other reactors. A node that has not joined reports 0. The client pins nothing then, and asks again before each exchange.
