# Premises: writes by a definition that is out of date

A warm writer reads nothing, so it goes by an old definition. The committer excused old revisions by looking at files, and files do not show a given null, a rounded number or a name that was passed over.

| Option | Why not, or why |
|---|---|
| Read the definition before each write | A warm append would no longer be one put, and the race would remain |
| Refuse every older revision | Rows that a connector has staged in a checkpoint could never be committed after any change |
| Put the revision in each answer | The first write after a change would still be wrong |
| **The request says what it took from the definition** | Chosen. The committer needs only the present definition, and nothing new is stored in the log |

Only the last was built, and it was not timed. [The specification](../spec/conflicts.md#changes-of-definition) has the rule.

A transaction used to tell by its clock whether a write came before a change. Telling without a clock takes a read at each write, so the transaction is now refused once instead.
