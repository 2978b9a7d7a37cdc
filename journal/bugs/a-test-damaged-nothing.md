# A test of damage now and then damaged nothing

**Found by** a run of CI, in which `test_a_damaged_log_is_named_and_never_gives_fewer_rows` failed.

**Showed.** A table was read without an error after the test had replaced the last byte of a segment with `?`.

**Cause.** The last byte of a table's first segment is random, so it already was `?` in one run of 256. No damage was missed. In a lake whose first segment ended so, each of the other 255 last bytes was refused, in every segment. So was a flipped bit in every other byte, but for the outer checksum of a segment that carries files. A scan goes by the inner checksums there, and gave all its rows.

**Fix.** The test flips a bit of that byte. No other test was found to overwrite random bytes with a value that they may have.

**Test.** That test.
