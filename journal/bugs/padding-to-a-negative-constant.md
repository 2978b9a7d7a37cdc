# Padding to a constant length below zero panicked

**Found by** a model that tried other projects' bug reports on this one.

**Showed.** `lpad(name, -1, filler)` failed with a capacity overflow, and in `update` raised `PanicException`.

**Cause.** A negative length was raised to zero only if it was a column.

**Fix.** A constant is raised too.

**Test.** `test_padding_to_a_constant_below_zero_gives_an_empty_text`.

**Cost.** None.
