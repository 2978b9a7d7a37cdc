# Lists that were joined to null, cast to text, or held intervals gave wrong answers

| **Showed** | **Cause** | **Fix** |
|---|---|---|
| `l \|\| NULL` was `l`, or `l` and a null | DataFusion plans `array_concat` or `array_append` | Null, in `language/lists.rs` |
| `['a, b']` as text was that of two items, and `['NULL']` that of a null | Arrow quotes nothing | DuckDB's quotes, in the same |
| `array_has` did not find 24 hours for a day. Comparing lists of intervals had been refused | Intervals are compared field by field | By length, in the same and `language/peers.rs` |
| `list_max` of a day and 240 hours was the day | The same | Refused, as `max` of intervals is, in `language/spans.rs` |

**Test.** `test_sql_functions.py`, with `-k` of `a_list_`, `intervals_within` and `ordered_wrongly`.

**Cost.** A list of intervals cannot be sorted, nor have items removed or replaced by value.
