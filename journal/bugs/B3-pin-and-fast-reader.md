# A reader with a fast clock was told that a pin in force had lapsed

**Showed.** Ten minutes fast, it could not read a pin with five minutes to live.

**Cause.** A process that had not written had no reading of the store's clock.

**Fix.** It goes by the earlier of its clock and the `Date` of the store's last reply, and in a folder by the uptime. A dry run of cleanup does too.

**Test.** `test_a_reader_whose_clock_is_fast_finds_a_pin_in_force`.

**Cost.** None, but one more read in a folder.
