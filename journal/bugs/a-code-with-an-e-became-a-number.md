# A code with an E among its digits was stored as a number

**Found by** a model that tried other projects' bug reports on this one.

**Showed.** `create --from` turned the part `4812E07` into 48120000000.0, and every whole number beside it into a float.

**Cause.** The guess of a type took any exponent for a fraction.

**Fix.** In a text file, digits with an E and no point or sign are a number only if another value of the column is a fraction.

**Test.** `test_an_e_among_digits_is_an_exponent_only_beside_a_fraction`.

**Cost.** A column with nothing but values such as `1e5` is now text.
