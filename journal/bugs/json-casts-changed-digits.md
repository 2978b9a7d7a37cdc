# A cast of a JSON number changed its digits

**Found by** an independent test of recent fixes, run by a model.

**Showed.** `1234567890123456789.0` became another `BIGINT`, and a number with an exponent lost digits as a `DECIMAL`.

**Cause.** The number passed through a float.

**Fix.** An integer is rounded from the digits as written, and a decimal is read from them.

**Test.** `test_a_cast_of_json_keeps_every_digit`.
