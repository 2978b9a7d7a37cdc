# `create --from` merged long ids, and dropped digits and leading zeros

**Showed.** Two ids of 20 digits became one float, and `007` became 7.

**Cause.** Arrow guesses a type from what values look like, and nothing checked that they survived it.

**Fix.** `Guess` tries every value against the guess, by [the rule of `append`](A17-text-cut-to-fit.md), and falls back on a decimal and then on text. Whole numbers never become floats, leading zeros and `+` mean text, and times with offsets get a zone.

**Test.** `python/tests/test_values_as_given.py`: `test_a_guessed_type_keeps_every_digit`.

**Cost.** `create --from` reads a text file three times, where it read it twice.
