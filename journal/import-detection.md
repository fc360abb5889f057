# Detecting the columns of an edge list

## Problem

Release 0.1 took the most likely layout: columns 1 and 2 without a header, and the remaining numeric
columns in file order with one. Twelve kinds of ordinary file imported wrongly with exit status 0,
among them a table dump that starts with its row ID, `user_id,followed_by`, a Neo4j part whose header
is a separate file, and soft-deleted rows. An import cannot be undone, whereas a refusal costs one
more run with `--columns`.

## Options

| Option | Result |
|---|---|
| Add names for each failing file | Not built: the next unknown name would still fall through to file order. |
| Always require `--columns` | Not built: it breaks every documented command, also for `source,target`. |
| Assign a role only on evidence, else refuse and propose `--columns` | Chosen. Of 21 files that 0.1 misread or refused, each is now imported exactly or refused with its cause. The six public data sets of the tests still need no option. |

Evidence is a name, a format's banner, or the absence of another candidate. The last does not count beside
a header, because `follower_id,tenant_id` has no target. Four inputs of the old unit tests are now
refused: `voter,candidate`, `fan,star`, `id,friend_id` and `von;nach;Zeit`.

## What did not suffice

- **Refusing every headerless file with a third integer column.** MovieLens ratings and
  `source,target,seconds` have one. Two exceptions remain. A rating is at most 10 while column 1
  repeats, so that it is no row ID. A time is in seconds or milliseconds while columns 1 and 2 are
  not; nanoseconds are excluded because Snowflake IDs have their magnitude.
- **The sample of 1,000 rows.** A file sorted by label shows one label in it, and a gzip checksum comes
  after the rows that it covers. Such files are read twice. Other files are read once, because a later
  row cannot make an earlier one wrong.
- **`gzread`.** It treats a member with a damaged signature as trailing garbage and reports a normal
  end, so `InputFile` calls `inflate`.
- **Strict RFC 4180.** `"Ace` in one row and `5"` in a later row form one valid field, which swallows
  the rows between them. A field whose lines resemble rows therefore needs `--quoting`.
- **libcsv.** It has neither backslash escapes nor delimiters of two characters. One decoder now
  handles all dialects, and the binary no longer contains LGPL code.

Some inputs stay undecidable: the header `0,1` of a data frame is also the first edge of a SNAP data
set, and a headerless `id,user_id` table looks like any edge list. An export that a spreadsheet saved
with rounded IDs and LF line endings is detected only from ten such IDs.

## Speed

CPU seconds of `import --dry-run` for 10M rows: the median and range of five alternating runs, both
built without a profile, on a busy machine. Only the difference for quoted fields exceeds the noise.

| File | Reader of 0.1 | This reader |
|---|---|---|
| CSV | 1.36 (1.26 to 1.50) | 1.26 (0.80 to 1.39) |
| Spaces | 1.51 (1.43 to 1.81) | 1.52 (0.88 to 1.57) |
| CSV with gzip | 2.91 (2.17 to 3.38) | 3.01 (2.33 to 3.10) |
| CSV with every field quoted | 4.07 (3.14 to 4.16) | 2.10 (1.36 to 2.30) |

A real import decompresses a gzip file once more, which by the difference of the rows above costs
about 1.7 s for 10M rows.
