# DuckDB could see half of a transaction of its own millisecond

**Showed.** Under a simulated clock, a transaction that was saved after a load was dated a microsecond after that load's request. A DuckDB that began in that millisecond would find it in its next table.
On loopback DuckDB's request follows its beginning by 0.5 ms. It also takes a writer whose clock is behind, and a log whose last record lies in what is left of the millisecond, so no run with real DuckDB met it.

**Cause.** [Twins](A5-duckdb-saw-half-a-transaction.md) are dated by the millisecond, rounded down. The load closed the log only up to the microsecond of its request.

**Fix.** It closes the log to the end of that millisecond (`decided`, in `crates/iceberg/src/mirror/twins.rs`).

**Test.** `a_transaction_that_a_load_lacks_is_not_dated_in_the_millisecond_of_that_load`.

**Cost.** A load by DuckDB may wait up to a millisecond longer, and on a busy table makes its empty record a little more often.

**Tried.** Nothing else. Dates that were rounded up would hide a transaction from a query that began just after it was saved.
