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

## No wait proves that a backlog has ended

Take two executions. In one, a proxy delivers an expired backlog but for its last write, stalls, and then delivers
that write. In the other, the backlog ends before that write, and the client sends it later. The node receives the same
bytes at the same times, whatever it replies, because no RESP command has to depend on a reply. So it must run both
writes or neither.

It ran both, which broke the 10 s. It now runs neither: after 4 s of backpressure, a connection's arrival time never advances
again. Most clients reconnect only after a close, so the rules above now decide when to close, with two idle periods
instead of three. `...IsInterruptedBeforeItsLastCommand`,
`...IsInterruptedRepeatedly` and `ServesReadsButNoWriteAfterAnExpiredBacklogOfReads` are the tests.

The cost: such a backlog ends its connection. One that held only reads [can recover](write-after-read-pipeline.md).

## What cannot be fixed

The same argument holds after shorter backpressure, or none: a proxy that holds a write for 10 s sends what an idle client
would send. Running neither would refuse every write that follows a pause. Only `DEADLINE` covers that delay.
