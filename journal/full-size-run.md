# The main job on 24 machines

## Questions

These were written before each cluster started. One machine cannot answer them: it has a sixth of the cores, one disk
and no network between its nodes.

1. `36f6e7a` failed 57% of 2.4M operations/s on 24 machines of 8 cores at 41 bytes of memory per edge, and 30% of 1M/s after the
   loss of a zone. With the slice store, link pacing and admission by destination, on the same 960M edges: does the peak
   complete, what saturates first, and what does the loss of a zone cost?
