# What cannot be proved needs the user's word

Five bugs had each been narrowed by a fix that guessed, and each guess left a case. They end in the same way: take the guess out, refuse, and name the flag.

| Guess | What it left | Now |
|---|---|---|
| A source with the same id and no fewer versions has moved | [A copy that had been written to](bugs/adopt-took-an-older-copy.md) replaced the table's rows | Another address needs `--moved` |
| A store that has one of a pickle's tables is its store | [A copy of the lake](bugs/a-pickled-lake-wrote-to-another-store.md) took the commits | Another endpoint is refused |
| A listing that shows one new marker shows everything | [A store that hid an older file](bugs/import-trusted-one-keys-lag.md) passed | Only folders and the three clouds are trusted |
| Nulls are true unless an earlier footer lacks the column | [Deleted files](bugs/later-import-left-defaults-null.md) told nothing | Nulls need `--trust-nulls`, unless a footer proves them |
| A secret that is overwritten soon enough is hidden | [It showed as the command started](bugs/secrets-in-arguments.md) | It is taken only from a variable |

## Addresses

Every release has stored the source's folder, so the rule holds for their tables with no upgrade. Adoptions, pickles and backups compare one type, `Site`.
An adoption notes endpoints only if the source is in another kind of store than the lake. Within one scheme a handle reaches one store, and a store whose ports change at each start would otherwise need the flag for nothing.
The check of the source's version stays, since `--moved` may name an older copy by mistake.

A pickle could have carried its endpoint instead of being refused. That would send a worker's credentials to a host that the worker never named. It does carry its proxies, since a proxy decides which host answers,
and the paths of its certificates. Conda sets such a path for each installation, so one that the worker lacks gives way to the worker's own.

The libraries read proxies and certificates from the environment as each client is made, which may be hours after the opening, or in a forked child. `cloud/network.rs` now reads them from the handle's own copy.
The platform's verifier cannot be told to ignore `SSL_CERT_FILE`. To fail when that has been set since looked simplest, but Python libraries set it as they are imported, and every renewal of credentials would then fail. So the system's folders are read directly in that case.
A relay's client still takes the certificates of the moment. It uses no proxy, and knows a relay by its listed key.

## Listings

The marker cost a put, a listing and a delete, and needed the right to write. The price of dropping it is a flag on every other store, our own included.
An endpoint counts as Amazon's only if it is S3's own name, since customers' balancers are in the same domain.

## Defaults

The plan was to refuse whenever the column has a null, and to delete the reading of earlier footers. That would refuse each later import of a growing folder, and would stop refusing an old file that lacks a column whose default is known, which is a wrong answer.
So the footers stay, and only the burden of proof has moved. A file of the table or the folder that has the default proves that this check was passed before. The history proves nothing, since a restore may have brought back the older rows.

## Secrets

An earlier fix argued that a refusal shows the secret for just as long. That is true of one run, but a refused script is mended, and a hidden one shows it at every start.
A backup's bucket may need other credentials than the lake's, so `LEDGERLINE_TO_*` holds its options. The flags stay in the parser, so that the error can name the variable.
