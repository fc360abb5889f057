# The Node.js snippets timed out a running node

An independent test of the connectors found this regression. While some shards were unavailable, 19% of ioredis's writes
to an available shard failed with an unknown outcome.

**Cause.** A command's 6 s counted from the call. But ioredis holds a pipeline until the previous one is answered, and a
renewal holds commands with both libraries, so two replies of up to 5 s each shared one timeout.

**Fix.** A command times out only after 6 s without any reply.

**Test.** `test_consecutive_slow_replies_cause_no_timeout`. The fix costs one clock reading for each reply.
