# TPC-H, and loads through the catalog

Both were timed before 0.1.0.

## TPC-H

`make tpch` checks the 22 queries at scale 1 against DuckDB, and times them beside DataFusion's Python package on the same files
as plain Parquet. `make test` checks the answers at scale 0.02.

On a quiet machine of 32 cores, all 22 are right and take **1.03 times** as long as DataFusion 55 does (1.01 to 1.04 in three runs; 2.24 s beside 2.16 s). The aim is 1.2.
Single queries range from 0.7 to 1.5. That was the scan of commit `6f47871` with the system's allocator, which is what ships. [The journal](../sql.md) has the rest.

## Loading a busy table

`crates/iceberg/examples/load_time.rs` loads a table of 100,000 files once a second while it takes 300 commits a second, one in twenty of them a delete in an old file.
The aim is under 1 s. Five runs at commit `e7a5d68`, before loads listed appends, against three store nodes with the `s3` profile, on 32 cores with a load average of 39 to 57:

| | |
|---|---|
| The first load, by a new server | 614, 637, 686, 773 and 790 ms |
| The 20 after each | medians of 389 to 439 ms, slowest 564 ms |

Each file with new dead rows costs a put, 256 at a time. So a first load of a table with thousands of such files will take longer; that has not been timed.
