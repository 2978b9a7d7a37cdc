# Import: what it remembers, and what it trusts

[spec/compaction.md](../spec/compaction.md#import) says what it does. Outside checks found all the faults below. The options that lost were not built.

## Remembering every file

A table's state listed its last 256 imports, and import read those commits to learn which files had since been compacted. So a job that imported each new file with `only_new`
doubled its first rows at the 257th run, and any job did once its old commits had expired.

| Option | Trouble |
|---|---|
| A larger limit | The state is in every checkpoint's root, and expiry still loses the commits |
| Refuse `only_new` once anything is forgotten | Safe, but it ends the job that the option is for |
| A marker object for each file | It is not atomic with the commit, and a restore cannot undo it |
| Pass over files older than the last import | It trusts clocks, and a late upload is lost |
| **A set of the paths' hashes, in the manifest** | Two paths with one 64-bit hash: the second counts as imported |

The manifest already kept two large sets in layers, which checkpoints merge and cleanup understands. This is a third, and it is absent from a table that never imported. Nothing in the state is about imports now.
A restore carries the edit that makes the set what it was. The old list could only forget, so a restore back and then forward again had lost files too.

## Footers are not enough

Import read only footers, and so committed files whose pages could not be decoded. After that every scan of the table failed. No sample of pages proves a file whole, so import now decodes every row, with the
reader that scans use. It takes as long as a scan, and still copies nothing. The checksums of pages are now checked too, where a writer gave them.

`repeated_no_annotation.parquet` says in its footer that it has no rows, and in its row group that it has six. Arrow's reader limits its batches to the first count, so `create --from` loaded nothing and succeeded.
The row groups now decide, and a reader that then finds another number fails.

We ran all 96 Parquet files of apache/parquet-testing's `data` and `bad_data` through `create --from` and import, and compared values with pyarrow's and counts with DuckDB's:

| Files | What happened |
|---|---|
| 70 | Both load every row. pyarrow agrees, but for one that it cannot read, and for `int96_from_spark`, where we give the values that its notes list |
| 13 | Refused: encrypted |
| 7 | Refused, of the 8 in `bad_data`. pyarrow refuses them too, and all three read the eighth |
| 2 | Refused for a wrong checksum. pyarrow and DuckDB read them |
| 3 | Refused, though both others read them: two are malformed in ways that Arrow's Rust reader rejects, and one has a list of the type null |
| 1 | `large_string_map.brotli`, which neither other reads: import takes it, and `create --from` refuses it |

[test_odd_parquet.py](../python/tests/api/test_odd_parquet.py) makes small files with such defects.

## What a folder's name does not tell

Each rule had looked only below the folder that it was given. So `table/data` of an Iceberg table passed, with its deleted rows, and `day=x` lost its day. Import now lists five names in every folder above, and reads
partitions from the whole path. Files were chosen by their suffix, which Hive's lack. Now every file counts unless it is hidden, empty or a note, and the report lists those.

## Dropped columns

Engines find an imported file's columns by a mapping of names, and ours left out dropped columns. PyIceberg then raised, and DuckDB gave nulls for every later column. The mapping now keeps them, and since PyIceberg
also wants the fields within a dropped struct, a drop records those names too.
