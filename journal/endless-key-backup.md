# `backup` followed a writer of ascending keys without end

An independent test of the data tools ran a backup over a 70 ms round trip beside 2,000 ascending keys a second.
The scan of the keys ended only at an empty reply, which never came.

**Fix.** After 16 pages, the scan finds the greatest key by a binary search for each byte, and ends there. Ending
at the first short page would not suffice for a writer that is faster than the scan.

**Test.** `test_backup_ends_while_greater_keys_are_appended` appends a key before every scan request.

**Cost.** Up to nine requests for each byte of the greatest key, once in a backup.
