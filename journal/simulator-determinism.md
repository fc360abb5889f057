# A seed took different courses

A rerun of failed seeds found this: 9 of seeds 1 to 100 had different fingerprints in two processes.

Abseil derives its hash seeds from addresses. Two orders depended on them:

| Order | Fix |
|---|---|
| The front end visited its connections in a hash table. | They are in a B-tree. |
| A crash destroyed hash tables of pending requests, and their clients resumed in that order. | Clients that are released at one instant resume in the order of their requests. |

The second was found by printing a stack trace for each random draw, and comparing two runs.
`simulation_replay_test` compared 3 seeds, and now compares 100.
