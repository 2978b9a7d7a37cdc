# `status` forgot a dead server, and called a replaced relay dead

**Found by** an independent test of the store and its servers, run by a model.

**Showed.** Two servers died and one was replaced. Once a third had started, neither was dead. A relay that died within 10 s of its start stayed dead beside its replacement.

**Cause.** The replaced server's slot was used again, so its successor then stood for the other. And servers that start within 10 s were always taken for companions.

**Fix.** No slot is taken if that would change another server's state. A relay that starts tries to connect to those that have just started, and reports which it found dead.

**Test.** `one_replacement_never_comes_to_stand_for_two_dead_servers` and `test_a_relay_that_dies_at_once_is_dead_unless_the_next_started_after_that`.

**Cost.** A relay reads the reports once more as it starts. A maintainer that dies as early, and is replaced at once on another host, is still dead for 15 minutes.
