# The documented go-redis setting discarded every write

An independent test of the connectors found that Debian's go-redis 5.2.9 sends nothing and reports success
with the documented `MaxRetries: -1`. It loops while `i <= MaxRetries`. In the sources, 6.15.9 has no
special value, 7.4.1 maps -1 to no retry, and from 8.0.0 on 0 means three retries. No value suits all releases.

**Fix.** `docs/clients.md` has one snippet for release 5 and one for release 9. Each includes its import
path, so it does not compile with the other.

**Test.** `test_client_snippets.py` builds the first from the document, and checks that a write arrives, that
one whose reply is lost is not sent again, and that a frozen node times out. The snippet for release 9 was
checked only against the library's source, and the Lettuce settings not at all: Debian 12 packages neither.

**Cost.** `make test` installs Go.
