# With only short-lived writers, opening a table read its whole log

**Showed.** Each job was a `multiprocessing.Process`, and no maintainer ran. No checkpoint was ever finished.

**Cause.** Checkpoints were left to the background however overdue, and such a process ends without running `atexit`.

**Fix.** A process that begins its first checkpoint of a log 96 or more positions behind holds back one commit's answer until that is done. The commit is saved by then, so the wait changes no outcome. It does not depend on how the process ends, nor on its language.

**Test.** `a_log_is_checkpointed_though_none_of_its_writers_closes`.

**Cost.** Among such writers, about one commit in a hundred waits for a checkpoint, for 10 s at most and within its timeout. A process waits once in its life, and a relay never.
