# Small wrong answers of functions that the fuzzer did not call

| **Showed** | **Cause** | **Fix** |
|---|---|---|
| `range` of dates lacked its last term, and a step lost its hours | It ends a whole step early, and counts days | `language/lists.rs` |
| `NOT array_has_any(l, [NULL])` and `NOT array_has([], x)` took the rows with nulls | An empty list is answered before nulls are looked at | The same |
| `[NULL]` as text was `[]`, `concat` made text of lists, and `array_distinct` and `array_intersect` kept a null | DataFusion's own rules | The same |
| `floor(log(1000))` was 2 | It goes by natural logarithms | `language/numbers.rs` |
| `round(1e308, 2)` was infinity, and `round(1.005::REAL, 2)` went up | It multiplies first, in the float's own type | The same |
| `CASE ... THEN kg ELSE '7' END` was a text | Text wins in a `CASE` | `language/peers.rs` |
| `opens = '12:30:00.5'` held for 12:30 in a column of seconds | The text was cut to the column's unit | The same |
| Half a second that was added to such a time was lost, and so was that of a `date_bin` | The result had the column's unit | `language/arithmetic.rs`, `times.rs` |
| Lists of intervals were compared field by field | As bare intervals once were | [By length](lists-joined-spelt-and-searched.md) |
| `1 \| 2 & 4` was 1, and `SELECT kg ISNULL` gave `kg` | The parser's precedence, and a name | `language/dialect.rs` |
| `SELECT 'all', count(*) ... GROUP BY ALL` had no row for no rows | The constant was a key | `sql/src/grouping.rs` |
| `array_agg(kg ORDER BY 1, id)` went by the table's first column | The constant was taken for its number | Refused, in `language/clauses.rs` |
| `'[a, b]'` was stored as a list of that one text, and a number as its bytes in memory | Arrow's casts guess | Refused, in `language/casts.rs` |
| The difference of two instants was refused if both their units and their zones differed | The planner finds no common type | `language/arithmetic.rs` |
| `lpad` with a negative length in a column panicked | It asked for room for it | `language/sizes.rs` |
| `count(DISTINCT seen), count(DISTINCT seen::DATE)` was refused | Aggregates are told apart by names without their casts | `language/planner.rs` |

**Test.** `python/tests/test_sql_functions.py`, and the fuzzer's `Function` ways.

**Cost.** A series of dates whose step is not a literal of whole days gives timestamps. An aggregate of a cast has the cast in its name.
