# A moved node's old directory evicted it

**Found by** an independent test of operations.

**Symptom.** A node moved to a copy of its directory, and a supervisor started the old one. That process
never exited, and took over at the node's next restart. With one replica, 102 of 600 edges read as absent.

**Cause.** The old process looked for a duplicate only at its own address. Its peers refused it, but their
hello made it raise its generation above the real node's.

**Fix.** A node now awaits [the peer's verdict](restored-forks.md) before it acts on a record of an unknown
process. It exits if the peer reaches another process. It also exits if its files are original, and the
node has moved away or has a single replica. Exiting was not enough, since a supervisor retries until the
real node is down. The file `store/duplicate` therefore refuses every later start, also of a copy that
found its original by itself.

**Test.** `MovedNodeTest`, for file and block copies.

**Cost.** Returning to such a directory needs an operator, who creates `store/outdated`.
