# A repair could not pass a floor whose fence was lost

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** `repair` said that another process was writing, though none was.

**Cause.** The floor outlasted the fence that it rested on, and sometimes its checkpoint's record. The repair replayed from the older fence, met the floor, and took that for a cleaner at work.

**Fix.** `repair/fences.rs` writes those records again. A log that ends at its floor gets a segment with them.

**Test.** `test_a_table_goes_on_without_any_number_of_a_vacuums_segments` and `the_lake_log_goes_on_without_any_number_of_the_segments_after_its_floor`.
