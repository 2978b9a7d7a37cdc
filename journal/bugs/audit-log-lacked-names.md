# The line before a change had no names, and was not synced

**Found by** a list of what the documents admitted, made by a model.

**Showed.** A catalog that died during a create, a rename or a transaction left only the user and the path.

**Cause.** The line was written before the body was read.

**Fix.** The body is read first, and the line has the names in it. It is synced before the change begins. A line that a full disk has cut short is ended by the next.

**Test.** `test_a_change_is_named_before_it_begins_and_ends_though_its_client_hangs_up` has the names. No test shows the sync or the full disk.

**Cost.** With an audit log, each change waits for one sync of that file.
