# The command said "not saved" after saving, and exported infinity as null

**Showed.** With a full disk under its output, `append` saved its rows and exited with 1. `scan --format jsonl` printed null for infinity and NaN.

**Cause.** A failure to print was treated like any other. Arrow's JSON writer prints null for what JSON lacks.

**Fix.** Commands that change the lake end with `print_saved`, which reports on stderr and succeeds. JSON gets the strings `"Infinity"`, `"-Infinity"` and `"NaN"`, which `append` reads back.

**Test.** `python/tests/test_values_as_given.py`: the tests of exports, and of a command that cannot print.

**Cost.** None.
