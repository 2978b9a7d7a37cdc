# Small wrong answers of SQL, each next to one that was fixed

| **Showed** | **Cause** | **Fix** |
|---|---|---|
| `array_agg` over a frame was backwards | The window was run backwards to save a sort | `sql/src/moving.rs` |
| `kg > '-nan'` held for every number | An implied cast kept the sign | `language/peers.rs` |
| `'6'::INTERVAL` was six months, and `'1234'` a time just after midnight | Arrow guesses a unit | Refused, in `language/spans.rs` |
| `lag` took a null offset for 0, and cut its default | DataFusion casts both | `language/mod.rs` |
| `arrow_cast` made infinity of a finite number | It was not checked as `CAST` is | `language/floats.rs` |
| `trunc` changed a long integer | It went through a float | `language/mod.rs` |
| `array_remove` and `array_replace` told the zeros apart, and `greatest` preferred one | They compare bits | `language/zeros.rs`, `order.rs` |
| `* REPLACE` of no column passed if another table had it, and one in an unused subquery was refused | The name was sought anywhere in the plan | The planner seeks it, in `sql/src/replaced.rs` |

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `own_order`, `one_nan`, `would_be_changed`, `trunc`, `zeros` and `clause`.

**Cost.** Such a window may need another sort. `trunc` of a `BIGINT` is a decimal. `array_remove` and `array_replace` give `0.0` for `-0.0`.
