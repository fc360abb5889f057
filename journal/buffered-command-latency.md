# Latency metrics omitted the time in the input buffer

An independent test of the front end suspected it from reading. A request's latency started at its connection's last
read, which reading ahead advances. A command that had waited for a second could count as a fast one, and miss the
log of slow requests.

The input buffer now keeps the time at which each command was read, to within 20 ms.
`FrontendTest.CountsTheTimeInTheInputBufferAsLatency` covers it. Time in the socket still does not count. The cost is 16 bytes for
each 20 ms of buffered input.
