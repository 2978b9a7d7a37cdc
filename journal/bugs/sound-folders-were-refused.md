# `adopt` and `import` refused some sound folders

**Found by** an independent test of moving data in, run by a model.

**Showed.** A subfolder `base_2026`; `month=01` after `month=12`, though the type had been stated; instants once the last file of 96-bit times had gone; and times of day in seconds that had been exported.

**Cause.** The name is also one of Impala's. Nothing recalled that a type was stated, or why a column had no zone. Parquet has no seconds.

**Fix.** A number that reads as a date counts only beside a file that is named as Impala's are. A property recalls a stated type. A column takes instants if its files have those and no local times. An import takes milliseconds that are whole seconds.

**Test.** In `test_as_written.py` and `test_catching_up.py`.

**Cost.** One property for each partition whose type is stated.

**Left.** A listing that lags still needs `--trust-listing`, since [nothing tells what it hides](../limits/W7-caches-and-listings.md).
