# Spark and Flink misread retentions and grace periods

**Found by** an independent test of earlier fixes, run by a model.

**Showed.** `'retention' = '3M'` was three minutes, where the lake's SQL reads three months. `'90'` was 90 seconds in Spark and 90 milliseconds in Flink.

**Cause.** Each connector used its engine's parser.

**Fix.** Both call the core's `parse_span`, as SQL does. It refuses a number with no unit.

**Test.** `spansMeanWhatTheyDoInTheLakesSql`, for each engine.

**Cost.** Spellings that only an engine knew, such as `'7D'`, are refused.
