# `to_polars` gave another value for a very long duration

**Showed.** A duration in seconds of over 292 million years, such as the largest integer used for "never", came out as an unrelated one. So it did in a lazy frame.

**Cause.** Polars has no unit of seconds, and multiplies by 1,000 unchecked.

**Fix.** `to_polars` and `to_lazy_polars` raise at such a value, at any depth.

**Test.** `test_polars_is_given_no_duration_that_it_would_overflow`.

**Cost.** One pass over such columns, and `to_polars` imports pyarrow. `polars.DataFrame(scan)` is Polars' own call, and overflows as it does with any Arrow data.
