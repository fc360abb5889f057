# Thousands of TLS clients that connected together never got in

An independent test of the front end found it. Of 4,000 clients, 1,043 were connected after 70 s, and
the node's earlier clients got timeouts.

## Cause

Reactor 0 ran every ready handshake in one iteration, at several milliseconds each. An iteration of over
3 s looks like a pause, so the node closed each new connection as stale, and the clients' retries kept it so.

## Fix

A listener starts handshakes for at most 5 ms in each iteration, oldest first, and skips the clients that
have disconnected meanwhile. While 512 handshakes are pending and some are ready, further clients wait in the
kernel. Only a client's first message waits, which precedes its commands, so no write is delayed unnoticed.

`test_simultaneous_tls_handshakes_do_not_block_the_reactor` fails without the fix: a `PING` waited 2.5 s
for 1,000 handshakes.

## Cost

A busy reactor completes fewer handshakes a second. That was not measured.
