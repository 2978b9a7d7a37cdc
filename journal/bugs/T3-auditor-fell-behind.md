# The check called saved writes lost when its own notes fell behind

**Showed.** On three busy cores `check-meddling` reported 30 violations of `saved` and `all or none`, with seeds 898179 and 537310. Their other failures were B1 and B3.

**Cause.** A maintainer expired versions before an auditor had noted them. A write whose reply names no version could then be found in none.

**Fix.** The rig freezes maintainers while the notes are two thirds of a retention behind, until the load ends. If a version goes unnoted all the same, a write that may be in it leaves the run undecided, which does not pass either.

**Test.** `test_a_write_is_called_lost_unless_it_may_be_in_a_gap`, `test_maintainers_wait_for_late_notes_after_the_faults_too`, and [both seeds](../reviews/promises.md).

**Cost.** On a starved machine, or late in an outage, maintainers run less.
