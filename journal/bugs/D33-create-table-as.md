# `CREATE TABLE AS` lost its files after a day, whatever grace it asked for

**Showed.** It asked for a week and took two days. A full sweep deleted its files, and it was refused.

**Cause.** The reserved log did not know the grace, and cleanup counted a day from the reservation.

**Fix.** The reservation records the grace (`fill`). Cleanup waits that long, and for as long as any file in the folder is within it.

**Test.** `first_rows_have_a_long_grace_from_when_they_were_written`.

**Cost.** A new kind of record. The files of a creation that failed stay for its grace.
