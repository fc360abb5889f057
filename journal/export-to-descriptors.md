# `export /dev/stdout >> FILE` replaced the file

An independent test of the data tools appended two exports to one file, and kept only the second. The path resolves
to a regular file, so the export renamed a new file over it.

**Fix.** `/dev/stdout`, `/dev/stderr`, `/dev/fd/N` and `/proc/self/fd/N` are written through their descriptors.

**Test.** `test_export_to_a_descriptor_appends_to_its_file`. The fix has no cost.
