# In Flink, a `CAST` within a `CASE` saved an overflow as null

**Found by** an independent test of the connectors, run by a model.

**Showed.** `CASE WHEN id = 1 THEN CAST(v AS DECIMAL(5, 2)) ELSE 0 END` saved null for 123456.78.

**Cause.** The planner casts each branch again to the type of the `CASE`. The check did not follow a value through that, and so took it for one that is not stored.

**Fix.** `CastSite` follows it through further casts.

**Test.** `DecimalsTest.numbersThatAreTooLargeAreRefused` and `casesMayHandleTheirOwnOverflows`.

**Cost.** One test for null in each such cast.
