# Erased rows stayed: in a dropped table, behind an unfinished pin, after the grace was raised, and in a killed sort's files

**Showed.** In each case the value was still there long after the bound in SECURITY.md.

**Cause.** No version of a dropped table expired while any pin held it. A pin whose maker died kept its whole lifetime, with no name to release it by. The maintainer dated its last run by the fence plus today's grace. A sort spilled to named files.

**Fix.** A dropped table's rounds go on, and at last leave only what its pins hold. A pin must be named within six hours, after which the lake log's fence refuses the name and cleanup releases it. The state notes when it was last fenced. Spills have no names.

**Test.** `a_pin_keeps_only_its_own_version_of_a_dropped_table`, `a_pin_that_is_not_named_in_time_is_released_and_then_gets_no_name`, `a_maintainer_goes_on_after_the_grace_is_raised`, `test_a_killed_sort_leaves_no_rows_behind`.

**Cost.** Three optional fields in the format. A dropped table's old versions now expire on time, and not all with its drop. Spills are limited by the disk alone.
