# The Node.js snippets timed out a running node

An independent test of the connectors found this regression. While some shards were unavailable, 19% of ioredis's writes
to an available shard failed with an unknown outcome.

**Cause.** A command's 6 s counted from the call. But ioredis holds a pipeline until the previous one is answered, and a
renewal holds commands with both libraries, so two replies of up to 5 s each shared one timeout.

**Fix.** A command times out only after 6 s without any reply. A second test showed that settled promises are no
measure of that: ioredis settles a pipeline only at its end, and node-redis rejects invalid commands itself. Each
session now reports what it receives. Commands that a renewal holds behind a frozen node still fail, as they would without it.

**Test.** `test_command_times_out_only_while_no_reply_arrives`. The fix costs one clock reading for each reply.
