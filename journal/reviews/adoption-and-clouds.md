# A source's settings, addresses, listings and regions

A review of [the strict reader and a source's settings](../a-sources-settings.md), [the refusals that need the user's word](../no-proof-no-trust.md) and [the clouds' variables](../first-day-on-a-cloud.md). Every server was on loopback, and no real cloud was used.

## Found and fixed

| Fault | Now |
|---|---|
| On a table that an earlier release adopted, a dynamic overwrite could still delete other partitions | Spark and the catalog share one check in the core, which refuses it until a catch-up or the user's word |
| Tables that 0.3.0 adopted rightly were refused for a setting's value: deltalake's retention of `30d`, `7` or nothing, `delta.appendOnly=1`, and Spark's `interval + 90 days` and age of `-1` | Such a value is a rule, and an age below zero asks for nothing |
| A variable `LEDGERLINE_TO_*` overruled its flag. An empty one made a backup drop the lake's options, and so go to the environment's store | A flag comes first, and an empty variable is not set |

## What held

- **61 tables as their writers made them,** 26 by Spark, 19 by deltalake and 16 by PyIceberg, were adopted by 0.3.0 and by this release, and compared with their writers' rows. None gave other rows, and only the six above were refused.
  They had Iceberg 1 to 3, changed and dropped partitions, branches with an empty `main`, replaced tables, rollbacks, deletion vectors, clustering, column mapping, and a retention of 2^63 ms.
- **`appendOnly`** takes Spark's inserts and a merge that only inserts, and PyIceberg's appends. It refuses their deletes, updates, overwrites, truncation and `REPLACE TABLE`. Connect was not tried.
- **A bucket in another region,** played by a proxy that answers 301, at once or after 3 s: a new lake, a 32 MB append, a pickled table, a backup, a vacuum, `import`, `adopt` and the command's `append`. A handle's first request was always a get, so no put met the 301.
- **Pickles** with a relative path in `AWS_CA_BUNDLE` or `SSL_CERT_FILE` wrote over TLS from forked, spawned and fork-server workers that lacked the variable. A profile's `ca_bundle` does not travel, so a worker needs the profile.
- **A mock of a directory bucket** is vacuumed.

A `VARCHAR(20)` column, or `min-snapshots-to-keep` of 10, refuses every new row until its property is removed. That is documented, but both are common.

## The changes to tests

| Change | Verdict |
|---|---|
| The check's import that is cut off took the refusal of a listing as its cue to import by name | **Weaker, and mended.** Our store is now always refused, so no folder was imported and the test of hidden files never ran. It now trusts the listing |
| `trust_listing` and tokens in variables | As strict: only the setup changed |
| Two tests of the marker, and the expected failure of a hidden file, became one | Stricter: it hides a file behind a listing that shows every new object, for both calls |
| Two tests of a pickle at another name of its store went | Rightly, since that is now refused. The copy's test names the error |
| Imports beside nulls give `trust_nulls` | As strict under the rule. One also demands the refusal |
| The test of `ps` became eight refusals | Stricter. Secrets in errors are checked by flag and by variable |
