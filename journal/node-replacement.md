# Replacing and inviting nodes

## Problem

A wiped node must rejoin without an operator, so release 0.1 took an address as proof of succession.
Tests with real processes showed four consequences:

- A node with a copied `--advertise-host`, or a clone that named a predecessor, removed a running
  member. With the copied option, the two replaced each other about every 1.5 s.
- Two of five nodes ran for 10 s without their disks. Balancing moved majorities of healthy shards
  onto their temporary stores, and those shards were lost when the disks returned.
- A cluster invited a new node at its dead member's address, and through it a whole new cluster.
- `node ok-to-stop` checked a dead node instead of the running one with the same address.

## Options

These were compared by argument.

| Question | Rejected | Chosen |
|---|---|---|
| Who checks that a member is unreachable? | The state machine, which must be deterministic. The new node, for which a copied address can lead to itself. | The metadata voters. Each that answers has a veto, and the update lists the checked IDs, so a stale copy of the metadata cannot replace another node. |
| What does a refused node do? | Retry: it would succeed during the member's next restart. | It exits. A supervisor can restart it, so it must also be reachable at the address that it takes. |
| When does balancing pause? | While a nearby node has failed, as before: the peers of a replacement do not include its predecessor. | While the directory lists any replaced identity as a voter. |
| Who may be invited? | Nobody: a wiped node that is the only join address could not return. Nodes without other join addresses: that includes any standalone node. | A node whose set of join addresses has the hash in the lost member's record. |
| What does a shared address mean to `ok-to-stop`? | An error, which would block a rolling restart, and miss a node whose new address is not registered. | Every node that has registered or reports that address. |

Restricting invitations was not enough at first. The contacted node remembered the member's address,
and `init` followed it into the old cluster. Members now send no address, and a node joins only
through its own join addresses, an invitation or a proposal that it accepted.

## Limits

- A new cluster with the address, join list and peer secret of a lost member is indistinguishable from
  that member after the loss of its disk.
- Repair also cannot tell a temporary store from a new disk. Nodes that lose their mounts one after
  another, each after the previous repair has ended, can still receive a majority.
