# Two addresses were one lake, and two spellings of one address were two

**Showed.** `run#1` and `run#2` were one lake, as were `a%41` and `aA`. `only_new` imported a file again under `FILE://`. Handles that spelt a lake differently did not share its order, and could not share a transaction.

**Cause.** Addresses were read by a URL parser, which drops and decodes letters, but were compared as they were given.

**Fix.** `address.rs` reads a bucket's path letter for letter, refuses what other programs would drop, and gives one spelling for each place. Order, transactions and imports go by that. Of the mounts that show one folder, a lake goes by the first. Each lake in memory has its own.

**Test.** `test_addresses.py`, `test_two_mounts_of_a_folder_are_one_lake`.

**Cost.** A prefix with `%` in it now means those very letters, so such a lake must be opened by its decoded name. An Azure container with and without its account shares its order, but no transaction. An import goes by the path that it stores, so to it a second mount is a copy.
