# The data tools ran out of file descriptors

An independent test of the tools found this. `import --connections 256` failed at the usual soft limit of 1,024 open files, because a
connection takes about four descriptors and only the server raised that limit. Every subcommand now raises it to the hard limit.
The test is `test_import_raises_the_soft_limit_of_open_files`. The fix has no known cost.
