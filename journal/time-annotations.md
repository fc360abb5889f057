# `import` ignored a zone or unit in a header

An independent test of the importer found this regression. Headers such as `time (seconds since epoch)`, or with a zone in
another script, were accepted, and wrong times were stored. A list of known words saw no unknown word in them, although
nothing applied the annotation.

Text in parentheses must again be UTC, or end in a unit. The test is
`test_import_refuses_a_time_annotation_that_it_does_not_apply`. Other such files need `--columns`.

The same test found that values such as `POST` in another column counted as time zones, so the file was refused, as were
headers such as `created_at:varchar` and columns such as `watch_time`. Zone abbreviations are now listed, and those names are known.
`test_import_accepts_a_column_of_capitalized_words` and `ReadsCompleteTimeBesideOtherColumns` test that.
