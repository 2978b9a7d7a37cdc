# A lazy Polars frame had no rows when no column was read

**Showed.** A cross join, or a row index alone, gave nothing.

**Cause.** Selecting no columns gives a frame of no rows.

**Fix.** The columns are dropped instead, which keeps the height.

**Test.** `python/tests/test_frames.py`: `test_a_lazy_frame_has_its_rows_when_no_column_is_read`, against Polars on the rows in memory.

**Cost.** None.
