# Servers that a commit cannot steer, and secrets that stay put

## Imports

**The problem.** An import commits a URI, and a committer cannot check it: it opens no data file, and a writer who claims positions
directly skips it anyway. We believed that servers were safe all the same, because the maintainer did not merge imported files and
the catalog read only their footers. Both beliefs were too kind.

- The maintainer did rewrite an imported file once a fifth of its rows were dead, and `--once` merged them outright. So a writer could
  import a file that only the maintainer may read, delete a fifth of its rows, and find the rest copied into the lake.
- The catalog's errors told whether a file existed, and whether it had field ids.

| Option | Verdict |
|---|---|
| Keep the allowed places in the table's definition, or in the lake log | No use: the same writers can change those |
| Allow only the lake's own bucket | A bucket's other prefixes are just what a narrow policy hides, and old files often lie in another bucket |
| Servers never open imported files | Safe, but no engine could read an imported table, and its dead rows would stay for ever |
| **Each process is told the places, and a server starts with none** | Chosen. The list belongs to whoever owns the credentials |

Every read of a data file goes through `Lake::source`, so the check is in one place. Compaction leaves out the files that it may not
read, and does not fail: otherwise one import would stop a table's upkeep. The price is a flag for whoever imports and then uses the catalog,
whose error names that flag.

Readers still default to anywhere. They run for one person, who sees only what they could have read anyway, and a default of nowhere would make
every import look broken. A job that writes what it reads, with wide credentials, is the exception, and must set the list.

## Secrets

We took it that secrets stayed out of errors, since no code formatted the storage options. Trying it showed otherwise. Keys in their
proper place did not leak. These did:

| Given | Repeated by |
|---|---|
| `s3://key:sec/ret@bucket`, as a lake or as an import | Our own error, as the slash makes it no URL. A real secret key often has one |
| A password with a scheme that we do not know | Our own error |
| A password in an endpoint | The error of a request that failed, or ours if the scheme was missing |
| `--storage-option key:secret`, with a colon for the equals sign | The argument parser |
| Anything in `LEDGERLINE_LAKE` | `--help` |

Masking the password wherever an address is shown would need a check at each such place, some of them in libraries. No store that we
support takes a password in its address, so it is refused at the door instead, by an error that does not quote it.
The check is on the text, since a URL parser takes the slash in a secret for the start of the path.

## Loopback is not private

The console refused a request whose `Host` was not local, because any web site can point its own name at 127.0.0.1. The catalog, which can
drop tables, had its own copy of the token check and lacked that. There is now one `Access`, in `crates/serve`, and one set of tests that runs against every server.
