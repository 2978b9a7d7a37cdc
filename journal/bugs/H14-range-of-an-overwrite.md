# A short `ledgerline.replaces` could fill the catalog's memory

**Showed.** A condition with `repeat('x', 500000000)` was evaluated, so the catalog's memory grew by at least as much.

**Cause.** Planning folds constants, and the whole condition was planned.

**Fix.** Only comparisons of columns with constants and dates are planned. Any other part stands for every row, as it did wherever bounds could not judge it. All conditions of a commit may be 256 KiB long.

**Test.** `test_a_range_takes_little_memory_and_what_is_plain_in_it_counts`, `only_plain_comparisons_are_planned`.

**Cost.** A constant that is computed by another function no longer narrows the range.
