# Crates of their own, and one list of references

**The problem.** `crates/ledgerline` had 21,877 lines of source, among them a backup, a daemon and an importer that nothing else there used. `cleanup` also repaired.
And four places each had their own list of the objects that a log refers to, so that a new kind of object could be copied by a backup and deleted by a vacuum with no error from the compiler.

## The moves

| Crate | Lies | Why there |
|---|---|---|
| `backup`, `repair` | Below `ledgerline` | They need only logs and a writer. So `Lake::backup_to` and `Lake::repair` stay as they were |
| `maintain`, with the status | Above it | It compacts, resolves and indexes through `Table`. That made about twenty methods public |
| `adopt` gains the import | Above it | An adoption already used the import's rules, through a module that existed only for that |

Extension traits would have kept `lake.maintainer()` for the price of one `use`. Plain constructors are easier to find, and the step is one line in the changelog.

Three things stayed, since writers and readers need them: the leases of chores, the merging that falls to writers, and the rules on where imported files may be read.
To share cleanup's steps with repair, I first made eight of its modules public. That exposed some thirty items that repair never uses, so `cleanup::steps` names just those that it does.

## References

`Referrer::references` gives all that a change, a checkpoint or a pin names. Its patterns list every field of `Change`, `Manifest`, `Root` and `Pin`, and trimming, verification, repair and backup each match every `Reference`.

It stops where reading begins: only a manifest's pieces tell which data files they list, so the walk over versions is still written once for each purpose. `Action` is not matched there, so a new action that names an object still needs care.
`Change::set_files` is on the path of a commit, so it goes by the same pattern and allocates nothing.

## Lines of source

The rules that ended the known bugs were meant to remove more than they added. They did not: each deleted its guesses, but the upgrade, the record of omitted columns, Debezium's events and Flink's refusals are new. Unit tests within source files are counted.

| | `e26faa0a` | `e0535c8c` |
|---|--:|--:|
| `crates/*/src` | 118,250 | 121,552 |
| Of that, `crates/ledgerline/src` | 21,877 | 15,971 |
| The Java library and connectors | 16,675 | 18,734 |
