# Writes that know what they have read, and views that keep their meaning

An independent test, run by a model, of [the rule for writes](../all-that-a-write-has-read.md) and [the rule for views](../binding-views.md).

## Found

- [A transaction's upsert from a table undid a correction](../bugs/a-transactions-upsert-undid-a-correction.md).
- [An older release lost its check of a view](../bugs/an-older-release-lost-its-check-of-a-view.md).
- **Open.** A job that yields, or a merge whose source has changed, is refused by an upsert from a table on one of its keys. 0.4.0 gave up the key and landed. The upsert's record does not tell its `since` from one that a caller gave, and a job that also writes the upsert's source must not come before it.
- [A merge from a table read every commit that it had missed](../bugs/a-merge-from-a-table-read-every-commit-that-it-had-missed.md).

## Held

- **Races.** The sweep's judge was given more writes, such as partial upserts and statements within `BEGIN`, and 13 more rivals, which empty, overwrite, replace, swap or drop tables. About 470 races at the commit were read, some of them through a relay. An insert landed after both tables had been emptied, which is a known issue.
- **Kills.** A replace from serializable tables, and a serializable transaction that read a view, were killed after each of their first six puts. All 28 runs were whole or absent. Both this build and 0.4.0 then read, wrote, maintained, vacuumed and verified each lake.
- **Views.** 47 ordinary views met five added or dropped columns and a replace, and the new rule refused only one, a natural join whose meaning had changed. Of 33 changes that were made to give a text another meaning, none gave other rows. Views and a `default.orders` that 0.4.0 had stored still worked.
- **Joins.** 1,093 random chains of null-safe joins, zeros and set operations agreed with DuckDB. In 0.4.0, 14 of the first 594 differed.
- **Jobs.** Upserts, inserts and merges from tables of 200,000 rows ran beside four kinds of stream. All 84 landed, as in 0.4.0.

## Changed tests

- `test_an_insert_that_is_made_again_keeps_its_source` had asserted that a key comes back after it has left both tables. That case now expects a refusal. What is left under the old name changes the source only outside the statement's bounds, so it would pass if the insert read its source anew. The new case would not, so the two together are as strict.
- `test_untyped_values.py` expects a refusal and no new version where it expected a warning and a null. Every value that left one list is in the other.
- The mutant `yield-passes-other-conflicts` has only a new line of context.

## Not tried

Relays of 0.4.0, keys that may only read a source, a store of several nodes under faults, and engines' replaces.
