# A crash left part of a retired store

Found by reading, and confirmed by killing a node while it deleted `retired-1/`.

The files were deleted in directory order. Once the record of the retirement was gone, the rest stayed for good, and
`shard recover` would have opened it as a source although any of its files could be missing. By reading, an engine
without its `DAMAGED_RANGES` presents lost keys as absent.

The directory is now renamed to `removed-store-N` before any deletion, and each start deletes such directories. A failure
of that only logs a warning: an independent test showed that one undeletable file would otherwise stop every start.
`test_kill_during_removal_leaves_no_partial_store` fails without the fix. It costs one rename.
