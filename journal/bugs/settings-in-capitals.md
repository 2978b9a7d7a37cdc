# `WITH (RETENTION = '365d')` kept history for 62 days

**Showed.** The statement succeeded, and made a property that nothing reads. So did `GRACE` and `ISOLATION`. And `auto-compact` or `key-index` set to `False`, as Python prints it, turned nothing off.

**Cause.** The words were compared letter for letter, though SQL's keywords are not.

**Fix.** They are compared in any case. Other properties keep the case that they were given.

**Test.** `test_settings_may_be_written_in_capitals`.

**Cost.** None.
