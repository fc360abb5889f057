# A repair ended a loss beside a hidden edge type

An independent test of restores suspected this. `verify --repair` scans only the types that the metadata names, but
declared the whole graph repaired. If a lost type was created again afterwards, `backup`, `export` and `purge` trusted
its forward lists, and a later repair no longer knew which of its shards was stale.

Before it ends a loss, the repair now enumerates all lists with `EDGE.LISTS ... WITHHIDDEN`. If any belongs to a type that it
has not scanned, it reports a finding and leaves the loss unrepaired. The shards' records of type names would be cheaper to
read, but they also list failed creations, and omit the types of earlier releases.

The test is `test_repair_does_not_end_a_loss_while_a_type_is_hidden`. A repair after a loss takes two more enumerations. It cannot
end, and `purge` fails, until each lost type that has edges is created again.
