# The data tools gave up after a node's failure

An independent test of the data tools found two cases in which `import` broke its promise to retry for 60 s.

- The only node restarted before the first write. A client that has never connected fails at once, to report
  a wrong address, and the workers connect late.
- The one given node of three died. The control client did not know the discovered addresses.

**Fix.** The clients of a pool, and that of `verify`'s comparison, are clones of the connected control client.
They retry their first connection, and know all given and discovered addresses.

**Test.** `test_import_outlasts_the_failure_of_its_only_address`. The fix has no cost.
