# `import` stored wrong times and edges

Independent tests of the data tools collected 15 small files that were misread, 14 of them with status 0.

| Input | Cause | Now |
|---|---|---|
| A zone or a time of day in another column | Only a few names were known, and the check skipped numeric dates and files without a header. | Names and values are examined for every calendar date. A column of UTC, or one beside times that have offsets, is accepted. |
| `created_at:PST`, `Time (Pacific US)` | Only parentheses were checked, and `US` was taken for microseconds. | Every word of an annotation must be a unit, a type or UTC. |
| `202401151030` | It was read as milliseconds of 1976. | A date, unless most of the sample is Unix times. `240115103000` needs an option. |
| `--time-format` with `%G` or `%V` | Abseil accepts and ignores them. Its `%Y` also takes the digits of `%m%d`. | Refused, as are `%g`, `%C` and a format without a year. `%Y` has four digits. |
| A KONECT removal | Weights were ignored. | -1 is refused unless the banner says that weights are signed. |
| An `hour` column beside dates at midnight, or a column of AM and PM | Any time of day counted as complete. | Refused. |
| `202401151030.0` | The fraction made it a Unix time. | A date. |
| A KONECT removal after 1,000 weights of 1 | Only the sample was checked. | Every row is checked, so such a file is read twice. |
| Milliseconds of 12 digits | Without other evidence they counted as possible dates, so an unnamed column of them was ignored. | From 1989 on they are times, unless the sample has such a date. |
| A line of counts | It looks like an edge. | The first row is withheld until the rest is counted, which also works on a pipe. |
| Headerless `id,user_id` | It looks like an edge list. | Refused if column 1 counts the rows beside unordered, mostly distinct, larger IDs. |
| Rounded IDs beside exact ones | One exact ID cleared the file. | Refused if chance gives that many round IDs in under one of a million files, or if a small file has one ID in both forms. |
| Damaged gzip on a pipe | The checksum follows the rows. | The compressed input is copied to `TMPDIR` and verified first. |

An independent test of the clients found nine more, all with status 0.

| Input | Cause | Now |
|---|---|---|
| Concatenated files whose headers are comments, in opposite orders | Comments were skipped before the check for a second header, so edges were reversed. | Refused, unless its names agree with the columns. The first fix also refused prose such as `# from user 42`. |
| Carriage returns as line endings, and one final line feed | Any line feed selected that ending, so the file was one comment. | Read. A comment that contains another line ending is refused. |
| `103000` in a column `time`, beside a column of dates | Only a chosen column of dates was checked for its other parts. | Refused without `--time-unit` or `--columns`. |
| `NULL` as properties | It is valid Base64. | An invalid row, except in an export or with `--columns`. |
| Two Matrix Market files, concatenated | The second line of dimensions became an edge. | Refused. |
| A truncated Matrix Market file | The declared number of entries was ignored. | Refused without `--columns`. |
| An export that ends inside a row | The time's first digits were stored, and a second import keeps an edge's first time. | An export's last row without a line ending is invalid on a pipe, or if it lacks a field. |
| `%H` with `%p`, or `%s` with a fraction | Abseil ignores PM and the fraction. | Refused (`RefusesTimeFormatsWhosePartsTheParserIgnores`). |
| A split file whose last column is empty | The parts without a header seemed to have fewer columns, so the first part's reversed header was ignored. | Refused. |

**Lists of dangerous names did not converge.** A third test stored two edge types from a column `atype`, and the
proposed `--columns` reversed `post_id,user_id`. Each round had added names and value patterns for columns that must not
be ignored. The list is now of the columns that may be ignored, and any other is refused. That deleted the recognition of
zones, hours, AM and PM, state words, Boolean columns and ratings, and the code that guessed a proposal.

| Input | Now | Rejected alternative |
|---|---|---|
| An unknown column | Refused. | Accepting one that has a single value: a constant hour or zone still changes every time. |
| `1,2,7;3;4` | Refused if two delimiters fit equally and give different IDs; `--delimiter` decides. | |
| A last row cut to `1028,900` | Invalid if it has no line ending, and its last imported field is shorter than every earlier one. | Refusing every file without a final line feed, which many editors write. Comparing with the longest value, which refused the public email-Eu-core data set. |
| Unquoted text with the delimiter | Refused until `--columns` names every column. | |

**What cannot be fixed.** Row numbers and rounded IDs are valid IDs, so those two rules are heuristics. A
table whose row IDs start high or have many gaps, and a few rounded IDs among many exact ones, are byte for byte
valid edge lists. Of 10,000 exact IDs of 19 digits, one ends in four zeros. Stricter rules would refuse
ordinary files. A truncated value that is still as long as an earlier one looks complete.
`RefusesUndecidableFiles` has the expected failures.

**Tests.** Seven tests in `edge_list_reader_test.cc`, from `RefusesTimeWhosePartIsElsewhere` on, cover the
refusals and similar files that must still be read. `test_damaged_gzip_on_a_pipe_stores_nothing` covers the pipe.
The six tests from `RefusesAnotherHeaderInAComment` on, and `test_split_file_with_an_empty_last_column_is_refused`, cover the second table.

**Cost.** Some valid files now need `--columns` or `--allow-rounded-ids`; the message says so. A compressed pipe
needs its size in `TMPDIR`, and is decompressed twice. A Matrix Market file is read twice. Speed was not measured.
