# A review of the fixes that earlier reviews made

**Held.**
- A folder under 15 processes that appended, upserted, ran transactions, vacuumed with a retention of two seconds or less, compacted, pinned, dropped and verified, while they were frozen and killed. No commit was lost or doubled, and no check for gaps raised a false alarm.
- `INSERT OVERWRITE`, deletes and scripts beside writers and compaction saw no line without its order, and were never refused.
- About 80 stored values, in lists, structs and maps too, by `INSERT`, `UPDATE`, `MERGE` and `INSERT OVERWRITE`, against DuckDB. Each was rounded as there or refused, but for the differences that `docs/sql.md` lists, and `-0.4e0`, which an unsigned column takes for 0.

**Found and fixed.** [Nulls in lists](../bugs/nulls-in-lists.md).

**Left then,** though only parts of D6 and A43 are still open: the open parts of D6, D7, A11 and A43, [`DISTINCT` sorted by an expression](../bugs/distinct-sorted-by-an-expression.md), and [text with an offset in a date](../bugs/text-with-an-offset-in-a-date.md).
