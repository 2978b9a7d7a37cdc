# `-$n` was a decimal for a negative integer

**Found by** an independent test of queries, run by a model.

**Showed.** `-$n / 2` gave 2.5 for -5, where `-(-5) / 2` gives 2.

**Cause.** The planner joins a sign to its number's text, and read `--5` as a decimal.

**Fix.** A parameter under a unary operator is bound in brackets.

**Test.** `test_a_negated_parameter_is_an_integer`.

**Cost.** None.
