# `node decommission` followed an address to another node

An independent test of routine changes restarted nodes at other addresses during the command. It then approved the stop of
a node with six replicas, or also decommissioned the member that had taken the address.

**Cause.** Each poll resolved the address again.

**Fix.** The command resolves it once, and polls by ID. That costs one status request.

**Test.** `test_decommission_keeps_its_node_when_addresses_are_swapped`.
