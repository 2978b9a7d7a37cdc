# `DISTINCT` or `GROUP BY` under `LATERAL` gave a group several times

**Showed.** `LATERAL (SELECT DISTINCT depot FROM bids WHERE bids.kg <= loads.kg)` gave a depot once for each weight.

**Cause.** DataFusion also groups by whatever is compared with the outer row, which is harmless only under `=`.

**Fix.** Any other comparison is refused there, as it already was under an aggregate (`sql/src/correlated.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `lateral_subquery`.

**Cost.** Such a query must be written as a join.
