# A delete by two subqueries was refused by an unrelated key

**Found by** an independent test of the fixes to Spark's catalog, run by a model.

**Showed.** With the key `(a, b)`, `DELETE WHERE a IN (..) AND b IN (..)` conflicted with every racing upsert.

**Cause.** Keys were listed for each join alone, and neither join gave a whole key.

**Fix.** A join's rows are paired with the values that other joins give for the columns that it lacks.

**Test.** Spark's `IsolationTest.eachColumnOfAKeyMayComeFromItsOwnSubquery`.

**Cost.** Over 1,048,576 pairs are not listed, so any change of the scanned rows still refuses such a statement.
