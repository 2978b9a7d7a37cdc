# A statement took several timeouts to give up

**Found by** an independent black-box check with no relay, run by a model (seed 757203).

**Showed.** An `update` with a timeout of 60 s raised `UnavailableError` after 152 s, and had changed nothing. The check calls 150 s a hang. The store had one fault after another and the machine's load was about 250, so that process's other commits to the table took up to 35 s.

**Cause.** A statement that is redone counts its timeout from when it first asks for the table's lock, and looks at it only between rounds. Its commits before that have a timeout each, as do the lock and the commit of its last round.

**Open.** Counting from the start would refuse a large statement whose first run alone takes a timeout, and cutting the last commit short would leave its outcome unknown. Neither was built.

**Test.** None. The seed passed when it was run again at a load of about 100.
