# `export /dev/stdout >> FILE` replaced the file

An independent test of the data tools appended two exports to one file, and kept only the second. The path resolves
to a regular file, so the export renamed a new file over it.

**Fix.** `/dev/stdout`, `/dev/stderr`, `/dev/fd/N` and `/proc/self/fd/N` are written through their descriptors.

A later test found that a descriptor that was not inherited could be one of the tool's own connections, so the file is now
opened first. With standard error closed it then received the progress messages, so the program reserves descriptors 0 to 2
(`test_export_without_standard_error_writes_only_edges`).

**Tests.** `test_export_to_a_descriptor_appends_to_its_file` and `test_export_refuses_descriptors_that_it_has_not_inherited`. The fix has no cost.
