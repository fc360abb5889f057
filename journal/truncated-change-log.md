# `replay_changes.py` applied a truncated line

An independent test of the examples found this.

**Symptom.** The producer was killed inside `remove,7,17400`, and the example removed the edge from 7 to 174 and succeeded.

**Cause.** It completed an unterminated last line.

**Fix.** On a pipe, it applies the complete lines, and fails at that one. The test is `test_replay_refuses_a_truncated_last_line`.

**Cost.** A piped log must end with a line feed. A regular file need not, so a truncated one goes unnoticed.
