# A named writer's saved transaction was called expired, or its files committed, when it came again

**Showed.** A transaction had a name and a number on one table, and staged rows for another. Its repeat got `AlreadyExistsError` about half of the time, and `ExpiredError`, which means "not saved", if the rows sent again had outlasted their grace.

**Cause.** The first table to refuse spoke for all. Only after a conflict were the others asked, and even then the first other refusal won.

**Fix.** After any of those three refusals, a table that knows the batch as saved speaks for all.

**Test.** `a_named_transaction_gets_its_first_answer_whatever_its_other_table_says` in `testing/scenarios/tests/scenarios/outcomes.rs`.

**Cost.** A read of each table's log after such a refusal.
