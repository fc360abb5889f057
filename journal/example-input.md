# Two examples ignored a part of their input

An independent test of the connectors found both.

- `moderation_scan` read its block list with `istream_iterator`, which takes a header, a comment or a byte
  order mark for the end of the input. It omitted blocked followers and exited with status 0. It now skips
  comments and the mark, and fails with the line number on any other word that is no ID. Its arguments and
  its output are checked too. The test is in `test_installation.py`.
- `replay_changes.py` waited for 1,000 changes before it applied any, so it never caught up with an open
  pipe. It now applies the complete lines of each `read`. `test_replay_applies_all_changes_of_an_open_pipe`
  timed out with the old example.

A slow producer now gives smaller batches. There is no other cost.
