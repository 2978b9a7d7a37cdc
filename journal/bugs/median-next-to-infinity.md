# The `median` of minus infinity and a number was NaN

**Showed.** So was that of two infinities. `percentile_cont` also kept only six places of its share.

**Cause.** DataFusion adds a share of the difference of two neighbours to the first.

**Fix.** An aggregate of our own weighs the two (`sql/src/percentile.rs`).

**Test.** `python/tests/test_sql_answers.py`, with `-k` of `percentile`.

**Cost.** It keeps an accumulator for each group, which is slower with very many groups.
