# Tables of thousands of columns

Time grew with the square of a table's columns. Profiles at 2,000 columns showed two causes.

**Ours.** Each field was sought among all of a file's or a batch's, and a file's field ids were parsed from text at each comparison. `Origin::find_all` now makes one map if there are over 32. Imported and adopted files are still searched one field at a time.

These are processor seconds for a table of three rows and 2,000 columns, in single runs of debug builds.

| | Before | After |
|---|--:|--:|
| Append | 0.41 | 0.31 |
| Scan | 0.79 | 0.31 |
| Upsert | 0.49 | 0.38 |
| Partial upsert | 3.56 | 1.57 |
| Update | 1.35 | 0.58 |

**DataFusion's.** It finds a column by comparing names along its schema, for each expression and each pass of its optimiser. That is most of an SQL `UPDATE` (5 s) and a `MERGE` (11 s, both lightly optimised), and it is **not mended**. Keeping the columns that a statement does not name out of its plan is the thing to try.
