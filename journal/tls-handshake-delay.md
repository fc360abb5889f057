# A TLS handshake hid a pause

An independent test of the front end found it. HAProxy originated TLS to a paused node, and held its client's
`EDGE.REMOVE` until the handshake had finished. The removal applied 12 s late, and deleted a newer edge.

The front end took a connection's earliest arrival time after the handshake, when `PollMonitor` had forgotten the
pause. It now takes that time at the TCP accept, and closes a connection whose accept or handshake spans a long pause.
A setup of 400 ms or more counts as backpressure, so that the commands after the first read keep the old time too.

`test_tls_handshake_does_not_hide_a_pause` fails without the fix, and `WriteExpiryTest` has two tests of handshakes.

A client whose handshake takes 5 s, as in a burst of reconnections, has its first writes refused.
