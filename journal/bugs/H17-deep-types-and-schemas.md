# Deep types, names and Parquet schemas overflow the stack, and damaged Arrow files panic the command

**Showed.** A segmentation fault from `INT[][]...`, `arrow_cast`, `a.b.b...`, a long sum with a syntax error at its end, a Parquet footer,
an Arrow schema or a JSON value.

**Cause.** Only expressions were measured, and only once they were parsed. The footer's schema is built by recursion.

**Fix.** Chains are measured in the tokens, and types before they are planned, and the parser gets a stack that fits its text (`language/depth.rs`). A
footer's schema is walked flat before it is decoded (`nesting.rs`). A panic of Arrow's reader becomes an error, which the command reports once.
Arrow schemas from Python and JSON files are measured before Arrow reads them.

**Test.** `test_planning.py`: `what_would_have_no_end_is_refused`, `a_parquet_file_with_a_deep_schema_is_refused`,
`a_damaged_arrow_file_is_an_error_of_the_command`.

**Cost.** One more pass over a footer's schema.
