# SIGTERM was lost, killed a starting node, or left applied writes unanswered

Independent tests of membership and of the clients found three cases.

| Symptom | Cause | Fix |
|---|---|---|
| A node that restarted inside its process during a shutdown kept running. | Only the runtime that had ended knew of the signal. | The process records the signal, and exits instead of restarting. |
| A starting node died of the signal. | The handler was installed after the store had opened. | It is installed first. The node shuts down once it has started. |
| Over 700 commands of a pipeline got no reply, although some had applied. | The shutdown waits for one timeout, but waiting commands extended theirs. | [Writes are never extended](late-pipeline-writes.md), and reads not beyond the end of the drain. |

`test_termination.py` covers the first two, and `FrontendTest.AnswersEveryStartedCommandWithinOneTimeoutOfADrain`
the third. Each fails without its fix. The commands that a shutdown cuts off now get `UNAVAILABLE`.

The second fix made the signal wait until the store had opened, which a long log or a hung disk delays without a bound.
Opening is safe against a crash and serves nobody, so the signal now ends the process at once during it.
`test_sigterm_ends_node_that_is_reading_its_log` fails without that.
