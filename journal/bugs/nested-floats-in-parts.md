# A frame in parts rounded floats in maps and in some lists

**Found by** an independent test of the fix of frames in parts, run by a model.

**Showed.** A float64 in a map, a fixed-size list or a list view was rounded to an earlier part's float32.

**Cause.** Only the outer types were looked at to tell whether a cast might be inexact.

**Fix.** They are compared at every depth, and such a cast must come back exactly.

**Test.** `test_a_frame_in_parts_rounds_no_nested_float`.

**Cost.** A second cast of such parts.
