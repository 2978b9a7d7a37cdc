# The fixes to grants, lent keys, tokens, fences and the budget for uploads

A model that wrote none of these fixes read them, and tried them on the real programs for about a quarter of an hour, beside release 0.4.0. The machine was overloaded, so nothing was timed.

## Found

| What | Now |
|---|---|
| [A file of 1,194 bytes still ended the catalog](../bugs/waiting-row-groups-filled-the-catalog.md), in two ways | Fixed |
| [The nulls of missing columns were not weighed](../bugs/missing-columns-were-not-weighed.md) | Fixed, but for members within lists |
| [One long text in a column of lists stopped the maintainer](../bugs/one-long-text-stopped-the-maintainer.md) | Fixed |
| [The history of grants hid a revocation](../bugs/history-hid-a-revocation.md) | Fixed |
| [The audit log gave a create with rows version 0](../bugs/audit-log-had-the-empty-version.md) | Fixed |
| [Writers get no keys if the lake's address is over about 135 bytes](../bugs/long-address-blamed-imports.md) | The error says so |
| With 512 MB the catalog refuses PyIceberg's 150 columns of integers by 140,000 rows, and DuckDB's two columns of 900 bytes by 120,000 | It stays. Release 0.4.0 took 490 and 483 MB for them, so the weight is about right. The manual says so |
| A transaction over a table whose fence is a year ahead and another is refused with "try again" | It stays, and the specification says so. Release 0.4.0 saved it, and dated the other table a year ahead |

The budget does not hold a catalog to its `--memory-limit`. With 512 MB, PyIceberg's append of 700 values of 200 kB took it to 734 MB, and 0.4.0 to 697.

## Held

- **Under faults.** Two runs, of 100 and 70 s, killed or paused two catalogs and a relay 72 times, beside 591 grants and revocations. A checker judged the 5,726 loads that overlapped no change of their user's grant, and none was answered wrongly. Each lent key was in the audit log.
  Most changes were sent by clients that hung up. None that was acknowledged was lost. All 148 new tables were named in the log. One of them lacked its grant and its last line, and one of 344 commits its last line, as a killed catalog may leave them.
- **A fence a year ahead.** 23 kinds of call, directly and through a relay, in a folder. Only those that wrote both that table and another were refused. None dated the other table's last commit ahead.
- **Other writers' pages.** A maintainer compacted all of 46 kinds of file from pyarrow, DuckDB and Polars, with both versions of pages, each compression, texts by lengths and prefixes, and nested lists.
- **A maintainer with 512 MB** compacted values of 18 and 20 MiB, 700 values of 200 kB, and 150 columns.
- **Tokens.** Of 27 odd claims and headers, three are judged otherwise than by 0.4.0. A list for `iss` and an empty `crit` are now refused, and an `exp` of 1e300 is taken.
- **A lake of 0.4.0 with grants** served its user at once. That release read and verified it after a barred grant and an author of 255 bytes. A backup that it had taken over was suspended once, as the changelog says. After it was confirmed, a maintainer, a full vacuum, a repair and a relay left its grants in force.
- Loads at a time after a rename gave a user what they gave the shared token.

## The tests that the fixes changed

| Test | Verdict |
|---|---|
| `a_fence_that_was_chosen_while_every_clock_was_ahead_shuts_no_table` | It has a new assertion, and is narrower in one way. It used to write the unfenced table last, after the fenced ones, and now writes it first. The old order rested on the bug, since that write is now refused, as after any date so far ahead |
| `test_keys_reach_an_adopted_tables_own_files_and_no_neighbour` | Stricter. It first asserts the refusal, and keeps every older assertion under `--lend-folders` |
| `test_a_user_may_be_named_by_a_verified_email` | Stricter: both old cases, and four more |
| `test_a_new_key_serves_at_once_and_the_withdrawn_one_no_more` | The same, with one more algorithm |
| The helpers in `users.py` and `gateway.py`, and the store's policies | As before for older tests. The store never takes a condition on KMS as met |
| Two mutants' patches | The same faults, with new lines around them |
| `check-bucket`'s clause on listings | The same for S3. Any other store may now list a folder before `a-1`, and that includes a local folder |

## Not tried

Spark, Trino, Ceph and real issuers. A fence ahead in a bucket, or through the inbox. Repairs beside live catalogs, erasure, manifests and delete files that inflate, and `check-bucket` were only read.
From reading, a table's date is checked before a user's drop and not with it, so a writer with the keys to its folder could date it ahead between the two.
