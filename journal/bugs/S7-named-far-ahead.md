# A file or key set named under a clock far ahead outlived the bound on erasure

**Showed.** What a refused write had named a year ahead stayed for a year. The simulation skipped key sets under a wrong clock for that reason.

**Cause.** Only the fence can make an upload garbage, and it goes by the name.

**Fix.** A full sweep records when such files had really begun (`redate`), and the fence then goes by that. So they have their grace, and their commit is refused for good once they are deleted. A wall clock that the steady one has outvoted now moves a name by 15 minutes at most. Unlisted parts of the key index go by the store's date.

**Test.** `files_that_are_named_next_year_have_their_grace_and_then_go`, and the simulation's `erased`, with the mutant `erase-misdated-set-stays`.

**Cost.** A new kind of record, two more listings in a full sweep, and an entry in the state for each such file until its date comes.

**Tried.** Deleting by the store's date alone is unsafe: a year later the log would accept the file's commit.
