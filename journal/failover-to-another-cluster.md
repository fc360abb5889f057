# `import` failed over into another cluster

An independent test of the tools' failover found this regression. With one outdated `--address` entry and an outage,
`import` wrote 8,050 of 10,000 edges to another cluster and succeeded.

The pool appended the given addresses to the discovered ones, but checks the cluster ID only of the latter. It now uses
only those. The test is `test_import_does_not_fail_over_to_another_cluster`. A node that is down when a tool starts is
not used later.

By reading, the ID is still unchecked if discovery finds no address, and when a connection is opened again.
