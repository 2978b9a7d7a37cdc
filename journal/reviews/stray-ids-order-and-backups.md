# Old rows' keys, Flink's order, tombstones and times in a backup

A model that wrote none of these four fixes tried them for about 15 minutes, mostly by scripts that ran side by side. It was a lightly optimised build with assertions. Nothing was found.

- **`verify` raised no false alarm** in 350 random histories of 22 steps, and rows and counts were a plain model's after each step. They had imports, restores, sorted compactions, replaces, widened keys, transactions, vacuums and undrops, with and without keys.
- **No sound edit was refused.** In 178 more such histories, Spark's connector ran 1,507 deletes, updates and merges, 340 of them in a lake with a key index.
- **Flink gave each key its last append** in 24 jobs, in batch mode and as streams that end. They copied 75 appends of 1,600 rows, partitioned or not, after three compactions and a restore: plainly, through a filter, `UNNEST` or `UNION ALL`, to fewer subtasks, and by `LakeSource`. No sort was large enough to spill.
- **A backup answered no time that DuckDB or PyIceberg picked,** before or after its next round. Joins, transactions, listings and times in names worked, as did reads of an empty table.
- **Connect's rule for tombstones was only read.**
