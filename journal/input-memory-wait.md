# A write that waited for input memory overwrote a newer one

An independent test of the front end found it, with no fault. Beside 28 slow uploads, a 1 MiB `KV.PUT`
applied 21 s after it was sent and 15 s after its client had disconnected, over a newer acknowledged value.

## Cause

The wait for a larger input buffer had no deadline. The rest of the command then came in several reads,
and each one that emptied the socket restarted the timeout.

## Fix

The wait counts as [backpressure](late-pipeline-writes.md), so it is deducted from the write's 5 s, while
the time that a slow client takes to send is not. The wait ends at the command's deadline with `OVERLOADED`.
`CommandSkipper` then discards the rest of the command without memory, so the connection stays usable.

## Tests

`RefusesAWriteThatWaitsForInputMemoryAtItsDeadline` and `CountsTheWaitForInputMemoryButNotASlowUpload`
in `WriteExpiryTest`.

## Cost

A large command that finds no input memory for 5 s is refused instead of waiting.
