# A pin of a lost version gave the rows of the next with its number

**Showed.** A table's last segments, an append and its pin, were lost, and the table went on without them as the error then advised. After the next append the pin gave that version's rows, and `verify` passed.

**Cause.** The name in the lake log has only a version's number. A reader that found no pin in the table read that number from the log, which is meant for a pin that is being released.

**Fix.** The name has each version's time and request too. If the table's log does not know the pin, its version stands in only if that request made it (`view_of_pin`). Otherwise the read fails with `ExpiredError`. [A repair](../repair.md) pins such a version again.

**Test.** `test_a_pin_of_a_lost_version_is_not_read_from_its_successor`, `test_a_pin_is_not_read_from_a_successor_that_has_the_lost_versions_time`.

**Cost.** Two optional fields in the format, and no request for a pin in force. A name has no request if 0.1.0 wrote or checkpointed it, or if its version was read from a checkpoint or another pin. Such a pin is refused once its table's log has lost or forgotten it, though its version may be right.

**Tried.** The pin's own date let through a new version that a wrong clock dated before it. The version's time let through one that, like the lost one, was dated a microsecond after a version from the future.
