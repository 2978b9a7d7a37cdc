# A setting was stored as a property, and did nothing

**Showed.** `ALTER TABLE t SET (partition_by = 'kg')`, `SET (retension = '7d')` and `configure(properties={"retention": "7d"})` succeeded. So did `auto-compact` set to `off`.

**Cause.** Every name but three was a free-form property, and only two properties had their values checked.

**Fix.** Wherever a definition is made or revised, a new or changed property is refused if its name is close to a setting's or a known property's, or if a known property cannot use its value (`data/src/properties.rs`). A name with a dot is always free.

**Test.** `python/tests/api/test_settings.py`.

**Cost.** A few innocent names, such as `partitions`, are refused. A slip that is further from its setting is still stored.

**Tried.** Refusing every unknown name would close the kind, but would break documented uses such as `owner`.
