# A change of Connect's offsets that fails halfway

**Fixed.** [The bug's file](../bugs/connect-doubled-rows-after-a-failed-change.md) has the fix and its test, and [the design](../connects-consumer-group.md) has the other options.
