# Readers' copies lie where every vacuum looks

`Scan.files()` and the catalog give out paths, so they copy small files out of the log. A put can land at any time, and so after cleanup has deleted that file and its erased value.
[The first fix](bugs/late-copy-of-an-erased-file.md) had the maker read the fence afterwards, and take its copy back. That left a maker which dies or may not delete, a purged table, whose fence is gone, and the catalog's manifests, which hold bounds.

| Option | Outcome |
|---|---|
| List all of `data/` in every vacuum | Not built. It is the full sweep, which reads every manifest |
| A marker while a maker works, which sets off a full sweep | Not built. A dead maker looks like a paused one, so its marker could never be deleted |
| The folder of the catalog's other copies | Not built. Its keys do not sort by id, so a vacuum would list a hot table's every retained copy: 26 million for each day at 300 commits a second |
| One folder for the whole lake | Not built. It would also serve idle and purged tables, but a policy for single tables could neither write nor read it |
| **`data/shown/` in each table, sorted by file id** | Chosen. A vacuum lists up to the first file that a retained commit added, which is one more request for most tables |

A maker still looks again, as an idle or a purged table is vacuumed only weekly. It now takes a purge for the end of every file. A load that ends on a later day than its version's also looks, and deletes its manifests if that version is gone.

**Cost.** Such a copy is no longer the file's own object, so cleanup makes that one too if the file outlives its segment. The catalog's first load of an older cache writes its manifests and deletes again, since a delete file names its data file by path.

**Left.** If the maker dies, or may not delete, and the table is idle or purged, its next vacuum is the weekly one. So it is with a cleaner's late copy, which is at the file's own key.

## Where it meets other features

- **Pins and restores** keep a copy for as long as they keep its file.
- **A backup** copies none. Its own cleanup takes those that a reader of the backup has made.
- **`repair`** does not read a lost segment's files from them.
- **Read-only callers** are given the file's own object once its segment is trimmed, as before.

**Test.** `python/tests/storage/test_late_copies.py`. The simulation's reader copies to the new keys. The model has no reader's copies, and no test pauses a load for a day.
