# A function could make a value that ended the process

**Showed.** 100,000 separators or replacements of 100,000 characters each aborted a process whose memory is limited. So did `generate_series` over 230 years of
seconds, and a constant of 10 MB that was selected or joined to each of 8,000 rows.

**Cause.** `language/sizes.rs` measured only the functions that are given a count. These grow their result as they go.

**Fix.** Every function whose result can be a product of its arguments is measured row by row before it runs; the list was made from all of DataFusion's functions.
If a replacement's worst case would not fit, the matches are counted. A large constant asks for its memory wherever it is copied for each row (`language/constants.rs`).

**Test.** `test_memory.py`: `text_that_is_multiplied_by_text_is_refused`, and `a_long_value_that_is_not_multiplied_is_not_refused`.

**Cost.** One more pass over the lengths of those functions' arguments. `array_replace_all` and `regexp_match` go by their worst case.
