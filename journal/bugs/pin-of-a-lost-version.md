# A pin of a lost version gave the rows of the next with its number

**Showed.** A table's last segments, an append and its pin, were lost, and the table went on without them as the error advises. After the next append the pin gave that version's rows, and `verify` passed.

**Cause.** The name in the lake log has only a version's number. A reader that found no pin in the table read that number from the log, which is meant for a pin that is being released.

**Fix.** The name has each version's time too (`times`), and a version with another time is refused. Older names have none, so also a version that is dated after the pin was made stands in for it only if the table's log knows the pin (`view_of_pin`). Otherwise the read fails with `ExpiredError`.

**Test.** `test_a_pin_of_a_lost_version_is_not_read_from_its_successor`, `test_a_pin_by_a_fast_clock_is_not_read_from_a_lost_version_s_successor`.

**Cost.** An optional field in the format, of an id and a time for each table. No request for a pin in force. One whose `unpin` stopped half-way is refused after a vacuum, if its version was dated ahead of the pin.

**Tried.** To refuse every pin that its table lacks would also refuse versions that are still right. The pin's own date alone let through a new version that a wrong clock dated before it. One that also has the very time of the lost version is still taken. That is left of [D28](D28-lost-segments.md).
