# Closing an expired connection discarded replies behind a proxy

An independent test of clients found this. A client streamed writes through HAProxy and read slowly. After an outage had expired its
connection, up to 844 applied writes had no reply.

## Cause

The node closed the socket 250 ms after the proxy had acknowledged the output. Further input reset the connection, and the proxy
then reset its client, which discarded the queued replies.

## Fix

After it ends its output, the node discards the input of an expired connection until the client closes, for up to 30 s. A shutdown does not wait for that.

## Test and cost

`test_expired_connection_is_not_reset_by_further_input`. If its client does not close it, such a connection holds its socket and input buffer for 30 s.

A proxy with `tcp-ut` can still reset a client that reads nothing for that long. The original case lost replies in that mode only, and none without `tcp-ut`.
