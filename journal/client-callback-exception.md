# The C++ client returned the reply of an earlier command

An independent test of the clients threw its own exception from `should_keep_waiting` and reused the client. Each later
command got the previous one's reply, because only an `Error` closed the connection. Now every exception does, and
`wait_for_unanswered_writes` covers the interrupted command.

The test is `ClientTest.DiscardsOutstandingReplyAfterCallbackThrows`. The fix costs one reconnection after such an exception.
