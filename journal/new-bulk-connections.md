# Connections that sent only large writes got `OVERLOADED`

An independent test of the front end kept ten `KV.PUT` of 256 KiB outstanding on each of 16 new connections, and
over half were refused.

`LoadShedder` took a connection for a bulk load only after 256 consecutive writes, and these started fewer in their
first second. A connection whose data commands have all been writes now is one from the start.

`LoadShedderTest.RefusesNothingOfANewConnectionUntilItReads` covers it. Under overload such writes now wait for up to
5 s before they are refused.
