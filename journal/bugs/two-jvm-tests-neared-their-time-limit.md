# Two tests of the connectors neared their time limit under load

**Found by** one run of the tests on a very loaded machine.

**Showed.** Connect's `TaskTest` and Spark's `KillsTest` failed once. With a load of about 200 on 32 cores they passed, but took 200 and 123 seconds of their 300.

**Cause.** Most likely that limit. In `TaskTest` a rival commits without pause, and each commit makes the task's partial upsert slower to redo. `KillsTest` loaded Spark four times, one after another.

**Fix.** The four drivers load side by side, and start their queries when they are told. No limit or assertion has changed.

**Tried.** To bound the rival's commits made `TaskTest` weaker. Its rival was [scripted later](a-tests-rival-ran-away.md).
