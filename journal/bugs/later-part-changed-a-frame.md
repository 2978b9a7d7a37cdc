# A later part of a frame changed the values of earlier ones

**Found by** an independent test of queries, run by a model.

**Showed.** With `tables={"f": pages}`, where a struct of the first page had a member that was all null, 2.75 was stored as 2, `007` as 7, and one member's values under another's name.

**Cause.** A column with an untyped member took the whole type of the next page, and earlier pages were cast to it by position, with rounding. A later `float64` was also rounded to an earlier `float32`.

**Fix.** Types are merged member by member, and only what has no type takes one. Every part is converted by name and exactly, or the statement is refused (`sql/src/frame/types.rs`).

**Test.** `python/tests/sql/test_frames_in_parts.py`.

**Cost.** A part of another type than the frame's is copied once more.
