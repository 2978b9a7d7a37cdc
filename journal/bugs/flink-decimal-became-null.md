# Flink saved a decimal that did not fit as null

**Found by** an independent test of the connectors, run by a model.

**Showed.** 12345.67 went into a `DECIMAL(4, 2)` column as null, and the job succeeded.

**Cause.** The planner casts each value to its column's type, and its cast gives null for an overflow. No interface lets a sink see the value before.

**Fix.** `CheckedDecimals` adds a check to each such cast in the planner's generated code. To show the sink a wider type would have changed the plans of running jobs, and to refuse every narrowing would have refused most sums. A constant expression that the planner folds is a plain null by then, and stays open.

**Test.** `DecimalsTest`. `KnownIssuesTest` has the constant.

**Cost.** It sets a private field of Flink's, so a new release of Flink needs that test.
