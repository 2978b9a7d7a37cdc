# Rights by table

The only way to keep a team from a table was a second lake. Relays' passes are by table, so what remained was to print the bucket's policy and to confine the catalog.

The policy lists what everyone may get under `lake/`, and does not deny `lake/inbox/`. A denial would also bind a principal who has wider rights by another statement.

**The first run on radosgw failed four tests of six.** The restricted writer did its own work, and from then on the bucket's owner got 403 for that table's log. Ceph gives an object to whoever wrote it.
No stand-in that we wrote would have shown that. Sending `bucket-owner-full-control` with every put would cure it, but would ask every user of S3 for the right to set ACLs. So `--admin` adds a statement for those who need the whole lake.

The catalog's tokens are checked in one layer around all its routes, which opens only the routes that it names. Checking the name is not enough: `rates@<time>` is whichever table had the name then,
and a commit that fails is looked up as a possible repeat by the files that it names. So the layer also compares the UUID in each answer with that of the table that has the name now.
