# Errors for shard changes that applied

An independent test of client histories found this.

After a leader's kill, `ADMIN.SPLIT` replied `ERR shard 9 has epoch 2, not 1`, and after a kill of all
replicas `UNAVAILABLE`. The shard had split in both cases. The router resends administrative requests, but
tracked unknown outcomes only for writes, so the second attempt's refusal became the reply.

A leader now reports the refusal of a resent or redirected change as an unknown outcome. The sender then
describes the shard, and replies `OK` if it shows the change. Otherwise, and after a timeout, the reply is
`INDETERMINATE`. A shard that is unreachable before the change is sent still gives `UNAVAILABLE`.

`tests/cluster/change_outcome_test.cc` crashes nodes every 5 ms of a split and of a merge. Each of those
takes one more round trip. A resent split whose key the shard rounded replies `INDETERMINATE`.
