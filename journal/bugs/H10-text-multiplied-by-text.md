# `array_to_string` or `regexp_replace` can make a value that ends the process

**Open.**

**Showed.** 100,000 separators or replacements of 100,000 characters each abort a process whose memory is limited. `generate_series` over 230 years of
seconds, as a list, does the same, more slowly.

**Cause.** `language/sizes.rs` measures only the functions that are given a count. These grow their result as they go.

**Test.** `test_memory.py`: `text_that_is_multiplied_by_text_is_refused`, expected to fail.
