# Unknown user names delayed or refused valid logins

An independent test of the clients found it. After `AUTH` with 200 distinct unknown names, the first login
of a valid user waited for 200 password hashes. After 1,100 it got `OVERLOADED`.

Names take turns at the one hashing thread, and each unknown name had a turn of its own, as well as a share
of one limit for all. Now all unknown names share one turn, and each turn has its own limit of 1,024 checks.

`AuthenticatorTest.NeitherDelaysNorRefusesALoginBehindUnknownNames` fails without the fix.

An unknown name still costs one hash, like a wrong password. But a client that fills the queue of unknown
names can now tell from the delay whether another name exists.
