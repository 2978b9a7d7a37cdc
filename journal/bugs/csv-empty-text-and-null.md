# CSV made a null of an empty text, and lost rows of one column

**Showed.** An export printed an empty text as it did a null, and `append` read `""` as null. In a file of one column it passed over the empty lines, which is how DuckDB and Polars write nulls.

**Cause.** Arrow's reader and writer do not tell whether a value is quoted.

**Fix.** Our own, in `files/records.rs` and `rows.rs` in `crates/cli/src`, take the place of those and of the check of quotes. `""` is an empty text, and null in a column of another type. In a file of one column an empty line is a null.
At first it read all of a line before it counted the values, so 50 MB of commas took over 2 GB. It now stops at the first spare one.

**Test.** `test_csv_tells_an_empty_text_from_a_null`, against Polars. `test_a_line_of_csv_is_read_no_further_than_its_first_spare_value`.

**Cost.** A file whose writer quotes its nulls gives empty texts, and spare lines at the end of a file of one column give nulls. A value may be a gigabyte long at most. Reading and writing take up to twice the processor's time.
