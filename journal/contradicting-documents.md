# The documents contradicted each other

A model's comparison of all documents found 16 contradictions. Most were a summary that omitted a limit which another page
states, such as the age of a split list's degree or the duration of a move. Each summary now has its limit.

Two were resolved toward the stronger promise: administrative requests [bypass a broken link](frozen-merges.md), and later
releases open the stores of the page engine.

Two remain, because they are measurements of earlier commits that were not repeated: errors during failovers at peak load, and
saturated nodes that took themselves for slow. No test covers the wording.
