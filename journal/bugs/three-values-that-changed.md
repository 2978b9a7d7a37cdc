# Three kinds of value changed on their way in or out

**Found by** an independent test of data frames and files, run by a model.

**Showed.** DuckDB's largest `UHUGEINT` became -1 and a `TIMETZ` lost its zone. The keys `1` and `01` were stored as one key twice. Seconds in a list view were exported as integers.

**Cause.** DuckDB changes the first two as it makes Arrow data. Keys were compared before they were parsed. The walk of nested types left out list views.

**Fix.** The first two kinds are refused, and the walk takes in list views.

**Test.** `python/tests/api/test_exact_values.py`.

**Cost.** Such DuckDB columns need a cast, even if their values would fit.
