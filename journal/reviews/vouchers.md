# Vouchers, by a user with limited rights

A model that wrote none of [the one proof of rights](../relay-rights.md) read it, and then tried to read and write beyond its rights through real relays: on Ceph with bucket policies, on Azurite, and on our store behind gateways.

## Found and fixed

The tests are in `test_rights_at_a_gateway.py`. The build before lacked the check for tenants too, so the second row's failure there does not show its own cause, which is from reading.

| What happened | Cause | Now |
|---|---|---|
| A key that a gateway denied a table could read and write it through a relay | The gateway told callers by `Authorization`, and a presigned URL has none | An S3 voucher is sent with that header. The relay builds it from the credential and the signature, and lists the signed headers itself, so no second list can be slipped in |
| Behind a gateway that leads each key to its own store, a copy's reader got the original's table, and its writer could commit there | The relay skipped its check of the bucket if `Server` said `MinIO`, `AmazonS3` or `ledgerline-store`. That is a store's make, and not which one it is | Only the clouds' own addresses skip it, and our store, whose `Server` now names its cluster. A voucher's reply must name the same |
| One caller whose vouchers the store failed turned every caller of that table to the slow proof for 30 s | The relay gave up vouchers for the log | It gives them up for that log and tag |
| One voucher that got nowhere made its writer put its own permits for every table for a minute | It took a slow store for a policy against vouchers | Each proof begins with a voucher. Under such a policy that costs one refused request for each proof |
| From reading: a caller's wrong key made the relay fetch its own credentials again, and a reply to a voucher could set its region and its idea of the store's time | Those replies were heard like the relay's own | They are not. This has no test |

MinIO, and Amazon behind a gateway, now pay one round more for a credential's first write to a table in each minute. Two cheaper ways lost. To check only reads would leave a copy's commits going to the original. To trust a tag once its read has matched is unsound, as a caller chooses its tag and can sign the put with another key.

The third and fourth rows are two ways in which overload turned signers to permits. Neither fix was timed under overload.

## What held

| Tried | Result |
|---|---|
| Sixteen kinds of call on Ceph, by a user denied the table: scans of now, of a version and of a time, a subscription, the schema, history, SQL, a snapshot, and eight kinds of write | All refused |
| The same by a user who may read it, and write another table | The eight reads work, also the one that has a time closed. The eight writes are refused, and the table is unchanged |
| The same with full rights | All work |
| A subscriber whose right is revoked | Its last row came after 59 s. Its subscription to another table went on |
| 192 new handles, 48 at a time. Half write where they may, a quarter where they may not, and a quarter have the right key's id and a wrong secret | Exactly the first half are saved, and none puts its own permit |
| Large transactions over two relays, with one table denied | Refused whole. Without that table they are saved, though the writer may put no segment |
| More parameters, a second list of signed headers, a line break in a token | The relay sends none of them. See `check_vouchers` |
| From reading: `Call::needed_logs` | Staged rows need their table, and are kept by table. A verdict that comes with a request is known only to that log's committer. Resolves and enclosed files are judged as reads of their table, and lie in its folder. A closing tells nothing, and an ask for a turn needs some grant and tells of no table |

## Left open

All of these are from reading. The first two now need a setting, [which is off](../relay-rights.md#a-get-proves-less-than-a-put).

- An Azure SAS covers no header, and `object_store` signs no other field. So a relay that is shown a reader's voucher for another lake, as a fresh copy's original is, can use it at that lake's relays under a tag of its own, if it has a nonce. To sign `rscd` would end that, and needs a signer of our own.
- On a store with tenants, a copy of a bookmark or a first segment that was made in the same second passes for its original.
- A 503 or a 500 to a voucher counts against the relay's own budget and endpoint, though the store may mean only its signer. Such vouchers also hold the relay's 512 turns for four seconds each.
- A voucher is held against a put under `lake/probes/`. If only `permits/` is slow, its writer then puts a permit in that same place.
- A log's fence moves the clock of whoever reads it. What a forged one in one table does to a relay's other tables was not tried.

## The changed tests

| Test | Verdict |
|---|---|
| `thin.rs`, `relayed_reads.rs` | Stricter: four requests in all, and two unhedged. Readers must still only get |
| The two mutants of echoes | They went with their rule. Whether the simulation kills the new one was not run here |
| `relay/tests/rights.rs` | As strict. Its writer still sends commits after a refusal, and now tries before it has any grant too |
| `http.rs` | As strict. The caller from another lake has left one test, and is in that of a copy |
| `sessions.rs` | As strict. The drain's first test now makes a reader's call, and its second still commits |
| `outcomes.rs` | Looser by exactly the permits, which a refused writer cannot avoid. Any other new object still fails it |
| The test of older releases' calls | Gone with the promise that it tested |
| `permits/tests.rs`, which was not listed | **Looser.** Nothing showed any more that a writer's own permit serves one key and one log, for a minute. That is back. Scenarios have the revocation and the tidying, and the rule for wrong dates is gone |
