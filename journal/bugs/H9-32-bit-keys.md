# Once a 32-bit key was indexed, lookups called a sound file corrupt

**Showed.** `get` of a scrambled `uint32` key failed with "delta*n overflow in skip".

**Cause.** The Parquet library cannot skip 32-bit numbers stored by differences, if those add up to more than 32 bits.

**Fix.** A row group with such a column is decoded whole, whoever wrote it. New files store narrow keys plainly, so that one row can still be read alone.

**Test.** `test_32_bit_keys_whose_differences_wrap_round_are_found`.

**Cost.** A key of 32 bits or fewer takes four bytes a row before compression. A lookup in an older file reads a row group and not a page.
