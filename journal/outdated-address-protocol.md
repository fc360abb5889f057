# An outdated address with another protocol ended a data tool

An independent test of failover found this. While its node was down for 2 s, `import` tried another `--address` that had
become an HTTP or peer port, and exited on the protocol error.

A client that has connected to a known cluster now skips such an address. A wrong port at its first connection is still
reported at once. The test is `ClientTest.SkipsAnAddressThatNoLongerSpeaksResp`, and the fix has no cost.
