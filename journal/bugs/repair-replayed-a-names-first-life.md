# After `repair`, a name that had begun again repeated all its batches

**Found by** an independent test of the operator's tools, run by a model.

**Showed.** The followed table lost an unsubscribe and the successor's records. The output became [1, 1, 2, 2, 3].

**Cause.** Repair passed over an offset whose name had a record with another id. The successor had removed that one's offset.

**Fix.** An offset that the log knows nothing of is the later one, so its record replaces the other. If it has ended too, and the output's log shows that it removed the other's offset, the name is forgotten. Lost records are also restored from dropped outputs, and from offsets with no date.

**Test.** `test_repair_finds_the_place_of_a_name_that_had_begun_again`, and the two after it.

**Cost.** The same replay as for [an unsubscribed name](repair-revived-an-unsubscribed-name.md).
