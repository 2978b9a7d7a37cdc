# Faults that the black-box check had not thought of

**The problem.** The check had passed a million commits through kills, partitions and lost replies, and outside reviewers still found a dozen faults in that
build, `b37665f`. None needed luck. Each lay along something that the check held still: retention never changed, the store's clock was never over 2 s wrong,
no request arrived twice, no refusal was a 4xx, and whatever answered on a relay's port was a relay. And no checker compared two tables' writes, unless they were one transaction.

**Where to meddle.** These were weighed on paper.

| Option | Why not |
|---|---|
| More faults in our store | It covers neither relays nor the catalog, and the judge would be part of what it judges |
| The proxy inside a client's process, as zombies have | It speaks no HTTP/2, and servers cannot have one. It stays for faults that must count one call's requests |
| An impostor that speaks the relays' protocol | It must be rewritten with the protocol, and after a change would fail to parse and so pass |
| **One HTTP proxy before each server, which knows no protocol** | Chosen. Its impostor replays the relay's last answer on each path. The relays' protocol was replaced while it was being written, and it needed no change |

Such an impostor cannot tell a credential when it sees one. So it sends an earlier call to the real relay under a later caller's headers, and again with none. They were worth stealing if only the first is accepted.

**True time.** The old checkers allowed twice the store's skew, and judged expiry by commits' own dates, so a clock two hours off would have excused anything. The new faults add no
allowance, and `unexpired` and `dated` go by when the record says that a write was sent.

**It can fail.** Each row is one run on the release build of `b37665f`, with seed 1, three nodes and 8 streams, and nothing else of the new.

| Fault or client | Versions | Violations |
|---|--:|---|
| `wrong_node_clock` three times, with `--cold` | 711 | `dated` 564, `writable` 4, `kept` 12,273, `times` 408, `sound` 794, `no crash` 4, `truthful` 105, and others |
| `wrong_reply`, five replies, with `--cold` | 517 | `dated` 377, `times` 289, `kept` 2 |
| `wrong_server_clock`, with an engine | 2,450 | `sound` 17: the catalog answered 400 |
| `calls_twice`, with `--bulk 3000` | 790 | `once` 3: a saved commit got a 409 |
| `denials` | 201 | `no crash` 1, `sound` 154 |
| `denials_everywhere` | 153 | `no crash` 2 |
| `impostor` | 246 | `saved` 1, `exact` 16, `fresh` 5, `unrobbed` 2, and others |
| `--keepers 1` | 1,722 | `unexpired` 10, of 20 things sought |
| `--couriers 1` | 1,470 | `ordered` 228 |
| `--historians 1` | 870 | `repeatable` 42, of 203 reads |
| `--doubters 3` | 3,237 | `truthful` 8, of 134 calls |
| `wrong_client_clock`, with `--cold` | 1,867 | **None.** That build already went by the store's clock |
| `store_requests_twice` | 813 | **None,** in 43,590 requests sent twice. Hedging already sent them so |

So the last two faults are not shown to catch anything. Some rows also broke `ordered`, which that build did under any load.

**What it found in the mended build,** `44fea1c`, in a debug build on a busy machine. A run of 9,944 versions through 17 of the new faults, and one of 1,624 through 19 old and new ones, broke only these:

- The catalog answers 400 when the bucket refuses *the catalog* for over two seconds. The engine's request was good, and engines do not retry a 400.
- Order holds for a handle, as the documents say, but not for a process, as was designed. With one client's clock ten minutes ahead, other processes had 12 violations between
  their handles, and with a store node 2 s behind, 5. None was within one handle, or spanned 4 s.

Both are mended. A refusal by the bucket is now an error of its own, `Denied`: invalid input to a caller whose credentials they are, and a 503 from the catalog.
To call it `Unavailable` would have had a relay with wrong credentials wait for ever, and told users to try again. For order, see [the handles of a process](ordered.md#what-a-commit-carries).

**What went wrong.**

- The impostor was expected to forge acknowledgements. It also replayed answers to lookups of names, and writers then committed to the wrong table.
- `unexpired` first took the end of a page of history for the end of the history, and blamed a sound build 44 times.
- `unrobbed` first counted a ping as a theft. Anyone may ping a relay.
