# A slow or interrupted backlog got new timeouts

The fix of [backlog arrival times](backlog-arrival-times.md) left two ways for an expired write in a proxy's queue
to apply, and refused one kind of healthy stream. Its author listed them.

| Symptom | Cause | Fix | `WriteExpiryTest` |
|---|---|---|---|
| The rest of a queue applied once its delivery had taken 30 s. | That limit let block-buffered streams recover. | No wait inside a command ends backpressure of 4 s or more. | `...WhoseDeliveryTakesAMinute` |
| It applied after one stall of 250 ms between two commands, such as a retransmission. | One idle period ended any backpressure. | After 4 s it takes three, or one of 5 s, or less input than a TCP segment. | `...IsInterruptedBetweenCommands` |
| A block-buffered stream was refused for 30 s after a pause of 2 s. | It looked like a slow queue. | Below 4 s, it has caught up if its backlog matches its present rate. | `...StreamAfterALongPause` |

An independent test then found that TLS hid the waits inside commands, because it delivers only whole records. A partly
received record now counts as a partial command; `test_tls_backlog.py` covers that.

The cost: after a backlog has expired, the next two batches on its connection can be refused too, and a block-buffered
stream is refused until it pauses between commands.

## What cannot be fixed

Take two executions. In one, a proxy delivers an expired backlog but for its last write, stalls, and then delivers
that write. In the other, the backlog ends before that write, and the client sends it later. The node receives the same
bytes at the same times, whatever it replies, because no RESP command has to depend on a reply. So it must run both
writes or neither.

Running neither means closing the connection, or refusing its writes for good. Backpressure alone must not close a
connection, and a multiplexing client does not reconnect after errors, so one outage would end its writes. Any
finite evidence, such as more or longer idle periods, can be produced by a network too. The stall is a network
delay, which `DEADLINE` covers. `...IsInterruptedBeforeItsLastCommand` is the expected failure.
