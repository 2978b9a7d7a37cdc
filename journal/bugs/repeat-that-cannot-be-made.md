# A named writer's saved batch was called invalid when it came again

**Showed.** A batch was saved, one of its columns was dropped, and the writer sent it again after a restart. It got `InvalidInputError`, where a repeat is owed its first answer, and so could not get past that batch.

**Cause.** Only the log looks at a batch's number, and a write is built before it goes there.

**Fix.** If a write with a name and a number cannot be built, the writer's state is read. If it has reached that number, the write goes on with no rows, and the log answers it as it does any repeat.
In a transaction that holds for each write that has the name and number. A write without them, a read or a SQL statement still gets its own error: the name may not have been given yet.

**Test.** `test_a_batch_that_can_no_longer_be_made_gets_its_first_answer` in `test_repeats.py`.

**Cost.** One more read of the log after such an error.
