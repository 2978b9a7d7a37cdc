# `adopt` merged times with and without a zone

**Found by** an independent test of moving in, run by a model.

**Showed.** Noon with no zone and noon in Tokyo read as 12:00 and 03:00.

**Cause.** The check of a file's types ignores zones, which is right only if the source has a schema of its own.

**Fix.** In a Hive-style folder such a mix is refused, in any order of the files. 96-bit times pass for either.

**Test.** `test_local_times_and_instants_clash_and_96_bits_may_be_either`.
