# Decommissioning a node that takes a new ID

An independent test of membership changes found this.

## Symptom

A node retired its damaged store during its decommission. The command reported that it could be stopped
while a shard was under-replicated, and 25 s later the process held six replicas under its new ID.

## Cause

The new ID marks the old one as removed, and any removed record counted as success. The new ID
registered as active.

## Fix

- From cluster version 4 on, a new ID inherits the state of the members that it replaces. If its data
  directory's earlier ID was decommissioned, it is removed at once, because the operator has been told to
  stop that process.
- The command follows an ID to its successor, and counts the replicas of all of the node's IDs, also after
  their removal. If the successor is active, because it came before the decommission, the command fails
  and names it.

## Test and cost

`tests/cluster/decommission_test.cc`. An empty node that starts at the address of an unfinished
decommission is decommissioned too, and must be emptied again afterwards.
