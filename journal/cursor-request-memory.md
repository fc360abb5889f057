# `EDGE.CURSORS` exceeded the memory limit

An independent test suspected it from reading. Four pipelines of `EDGE.CURSORS ... 1024` for a list of 4M
links then took a node to 321 MiB, at a limit of 256.

The command reserved memory for its reply, but not for the 16 samples that it reads for each cursor. It now reserves
both, 824 KiB for 1,024 cursors, so fewer such commands run at once.
`test_many_cursor_requests_for_a_hub_stay_within_the_memory_limit` fails without the fix.

Each sub-partition can return that many samples, at most one for each block. By calculation, a list of well over 4M links
therefore still needs more than is reserved, about 24 bytes for each block. That was not tested.
