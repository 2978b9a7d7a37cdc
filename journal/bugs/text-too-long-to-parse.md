# A statement of very many unions or rows ended a process whose memory is limited

**Showed.** 100,000 `UNION ALL`s, which are 2 MB of text, aborted a process that had 1.5 GB left. So did a null cast to a binary type 2 GB wide.

**Cause.** The parser's memory was reckoned from operators alone. A `SELECT`, a statement and a row of `VALUES` take far more than an operator.

**Fix.** Each kind of token counts for what the parser makes of it (`language/depth.rs`), and a fixed width is checked as any large value is.

**Test.** `test_memory.py`: `text_that_is_too_long_to_parse_is_refused`, and the case `fixed width`.

**Cost.** The reckoning is generous, so a text is refused somewhat before it would fill the memory.
