# The benchmark after the work on speed

These are three alternate rounds of `fa67e32f`, which is release 0.4.0, and `074dd4df`. No run with writers in Rust was void, and none left a commit unsaved or refused one. [One run of 0.4.0 through Java](#through-java-and-python) was void.

## What changed

- `tenfold-lake` is faster. In memory, the p99 of its appends was 233 to 258 ms, where it had been 289 to 2,804. On disk, two runs were faster than any old one and the third was slower than all of them. Its transactions, first reads and cores were lower in all six runs than in any old run on the same medium.
- The p99 of `tenfold` fell from 236–250 ms to 200–232, and its bill fell by 18%. The transactions of `fleet-tenth` fell from 458–473 ms to 385–396, and its first calls from 388–402 to 311–320.
- **`ceiling` is slower in every round.** Its p99 was 857 to 2,043 ms, where it had been 549 to 936. The two worst runs were in the rounds with the longest waits for the host, but the first round had the shortest wait and was also slower than its pair. The cause was not sought.
- `storm` and `corvid` show no clear change in their waits. One new run of `storm` had a p99 of **312** ms, which is not explained.
- Three smaller figures are worse. Later reads of `tenfold-lake` in memory took 175–230 ms, where they had taken 118–180. The median append of `fleet-tenth` rose by about 7 ms, and the bill of `transactions` by about 4%.

## Method

One virtual machine of 32 AMD EPYC cores and 128 GiB ran nothing else, on a shared host. Each round ran the workloads in the order of the tables below, with no warm-up, and the old build went first.
The store simulated S3's latency, and kept its data on an ext4 disk or in memory. `fleet-tenth` had 20,000 of its 100,000 tables.

```sh
cargo build --locked --release -p ledgerline-bench
short="--set drain_s=5"
history="$short --set history.commits=20000"
bench/series {"storm --duration 12","corvid --duration 15","tenfold-lake --duration 20","tenfold --duration 12"}" $history" "transactions --duration 8 $short"
TMPDIR=/dev/shm bench/series "tenfold-lake --duration 20 $history" "ceiling --duration 10 $short" "fleet-tenth --duration 12 --set lake.tables=20000 $history"
```

A round took about 245 s, which is about 7,800 s of the cores' time.

| Seconds in each round | `fa67e32f` | `074dd4df` |
|---|---|---|
| The cores waited for their host | 8, 17, 8 | 6, 46, 153 |
| Processor time | 2,925, 2,971, 2,951 | 2,723, 2,821, 2,819 |

Each build ran its own benchmark, and the newer one has cheaper code for making rows. Some of the saving in processor time may therefore be the benchmark's own.
The runs are short, so cold starts are a large share of them, and they do not show whether a load can be sustained. They cannot be compared with [the runs of 30 s](release-0.4.0.md). The limits on the worst table, on subscribers and on upkeep were not recorded.

## Every run

Waits are in ms, and are p99s unless the heading says otherwise. The rate counts the commits that ended while load was offered, and PUT is the store's own p99.

### `storm` for 12 s, on disk

| Build | Round | Saved a second | Appends, p50 | p99 | Warm | First calls | $ a million | Cores | PUT |
|---|---|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 298 | 53 | 153 | 125 | 183 | 3.28 | 2.0 | 171 |
| `fa67e32f` | 2 | 298 | 54 | 188 | 147 | 201 | 3.36 | 1.5 | 140 |
| `fa67e32f` | 3 | 297 | 56 | 138 | 110 | 208 | 3.08 | 1.7 | 189 |
| `074dd4df` | 1 | 297 | 51 | 139 | 133 | 155 | 2.79 | 1.4 | 146 |
| `074dd4df` | 2 | 298 | 55 | 312 | 328 | 167 | 3.16 | 1.6 | 167 |
| `074dd4df` | 3 | 302 | 54 | 151 | 97 | 195 | 2.78 | 1.6 | 116 |

### `corvid` for 15 s, on disk

| Build | Round | Saved a second | Appends, p50 | p99 | Warm | First calls | Transactions | First reads | $ a million | Cores | PUT |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 300 | 69 | 173 | 131 | 214 | 269 | 236 | 11.8 | 4.8 | 180 |
| `fa67e32f` | 2 | 298 | 68 | 183 | 142 | 226 | 283 | 230 | 12.1 | 4.6 | 193 |
| `fa67e32f` | 3 | 298 | 67 | 178 | 132 | 225 | 267 | 220 | 11.7 | 4.4 | 172 |
| `074dd4df` | 1 | 301 | 67 | 176 | 151 | 214 | 273 | 233 | 11.3 | 4.2 | 184 |
| `074dd4df` | 2 | 298 | 69 | 172 | 150 | 214 | 271 | 208 | 11.6 | 5.1 | 176 |
| `074dd4df` | 3 | 297 | 67 | 167 | 121 | 197 | 238 | 215 | 11.1 | 4.8 | 216 |

### `tenfold-lake` for 20 s, in memory

| Build | Round | Saved a second | Appends, p50 | p99 | Warm | First calls | Transactions | First reads | Later reads | $ a million | Cores | PUT |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 2,988 | 113 | 345 | 353 | 367 | 474 | 264 | 118 | 4.66 | 23.1 | 188 |
| `fa67e32f` | 2 | 2,990 | 139 | 2,804 | 2,897 | 3,410 | 5,656 | 1,222 | 180 | 4.65 | 24.3 | 234 |
| `fa67e32f` | 3 | 2,980 | 107 | 289 | 295 | 365 | 456 | 243 | 153 | 4.61 | 22.2 | 127 |
| `074dd4df` | 1 | 2,980 | 112 | 258 | 257 | 275 | 346 | 219 | 184 | 4.51 | 20.2 | 185 |
| `074dd4df` | 2 | 2,983 | 116 | 234 | 206 | 277 | 315 | 214 | 230 | 4.21 | 20.5 | 187 |
| `074dd4df` | 3 | 2,977 | 114 | 233 | 214 | 270 | 310 | 222 | 175 | 4.49 | 20.6 | 156 |

### `tenfold-lake` for 20 s, on disk

| Build | Round | Saved a second | Appends, p50 | p99 | Warm | First calls | Transactions | First reads | Later reads | $ a million | Cores | PUT |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 2,988 | 111 | 280 | 280 | 331 | 449 | 249 | 147 | 4.67 | 23.0 | 145 |
| `fa67e32f` | 2 | 2,986 | 116 | 303 | 314 | 412 | 620 | 269 | 252 | 4.63 | 22.9 | 148 |
| `fa67e32f` | 3 | 2,983 | 115 | 317 | 319 | 357 | 455 | 249 | 149 | 4.54 | 23.4 | 163 |
| `074dd4df` | 1 | 2,983 | 113 | 257 | 257 | 286 | 345 | 215 | 228 | 4.41 | 21.2 | 137 |
| `074dd4df` | 2 | 2,993 | 114 | 245 | 237 | 264 | 340 | 216 | 131 | 4.53 | 21.5 | 187 |
| `074dd4df` | 3 | 2,987 | 127 | 339 | 289 | 349 | 428 | 244 | 158 | 4.28 | 20.8 | 142 |

### `tenfold` for 12 s, on disk

| Build | Round | Saved a second | Appends, p50 | p99 | Warm | First calls | $ a million | Cores | PUT |
|---|---|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 2,962 | 99 | 250 | 209 | 284 | 1.21 | 9.8 | 141 |
| `fa67e32f` | 2 | 2,966 | 97 | 249 | 261 | 232 | 1.26 | 10.3 | 126 |
| `fa67e32f` | 3 | 2,959 | 100 | 236 | 245 | 215 | 1.25 | 10.3 | 150 |
| `074dd4df` | 1 | 2,973 | 98 | 200 | 196 | 244 | 1.01 | 8.4 | 148 |
| `074dd4df` | 2 | 2,980 | 100 | 211 | 198 | 254 | 1.02 | 10.3 | 125 |
| `074dd4df` | 3 | 2,982 | 98 | 232 | 231 | 245 | 1.03 | 9.6 | 157 |

### `transactions` for 8 s, on disk

| Build | Round | Saved a second | First calls | Transactions | $ a million | Cores | PUT |
|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 2,918 | 482 | 480 | 5.43 | 21.9 | 209 |
| `fa67e32f` | 2 | 2,901 | 489 | 487 | 5.47 | 21.4 | 192 |
| `fa67e32f` | 3 | 2,929 | 476 | 474 | 5.56 | 20.6 | 178 |
| `074dd4df` | 1 | 2,932 | 416 | 413 | 5.62 | 20.6 | 133 |
| `074dd4df` | 2 | 2,938 | 450 | 448 | 5.68 | 20.8 | 178 |
| `074dd4df` | 3 | 2,920 | 476 | 473 | 5.73 | 20.3 | 185 |

### `ceiling` for 10 s, in memory

| Build | Round | Saved a second | Appends, p50 | p99 | Warm | First calls | Transactions | $ a million | Cores | PUT |
|---|---|---|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 1,966 | 164 | 549 | 262 | 575 | 798 | 8.73 | 5.8 | 174 |
| `fa67e32f` | 2 | 1,974 | 441 | 848 | 475 | 876 | 1,075 | 8.66 | 6.9 | 175 |
| `fa67e32f` | 3 | 1,858 | 641 | 936 | 647 | 963 | 1,116 | 8.73 | 6.4 | 151 |
| `074dd4df` | 1 | 1,978 | 292 | 857 | 447 | 887 | 1,138 | 8.30 | 5.7 | 242 |
| `074dd4df` | 2 | 1,898 | 896 | 2,043 | 1,669 | 2,064 | 2,092 | 8.29 | 6.8 | 110 |
| `074dd4df` | 3 | 1,792 | 902 | 1,806 | 1,577 | 1,828 | 1,912 | 8.44 | 6.8 | 138 |

### `fleet-tenth` for 12 s, in memory

| Build | Round | Saved a second | Appends, p50 | p99 | Warm | First calls | Transactions | First reads | Later reads | $ a million | Cores | PUT |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 981 | 107 | 247 | 165 | 398 | 473 | 269 | 120 | 16.3 | 14.8 | 135 |
| `fa67e32f` | 2 | 989 | 108 | 237 | 161 | 402 | 463 | 269 | 123 | 16.4 | 16.0 | 142 |
| `fa67e32f` | 3 | 993 | 104 | 232 | 152 | 388 | 458 | 271 | 141 | 16.5 | 15.7 | 156 |
| `074dd4df` | 1 | 994 | 114 | 231 | 163 | 320 | 389 | 259 | 107 | 15.7 | 13.7 | 147 |
| `074dd4df` | 2 | 993 | 113 | 225 | 157 | 311 | 385 | 271 | 110 | 15.6 | 14.9 | 111 |
| `074dd4df` | 3 | 992 | 114 | 230 | 186 | 320 | 396 | 273 | 108 | 15.7 | 14.7 | 212 |

## Through Java and Python

The same two builds ran three more alternate rounds on a fresh machine of the same size, with the store on disk. The cores waited for their host for under 4 s in each round.
The benchmark and both native libraries were built by one `cargo build --locked --release`, so Python's module did not have the wheel's profile. To shorten the build, DataFusion, `sqlparser` and `ledgerline-sql` had `opt-level=0` in both builds. These runs use no SQL.
The jar came from `mvn --file jvm/pom.xml -pl java -am -Pdist -Dnative=$PWD/target/release -DskipTests package`, and Python's module was linked into a virtual environment as `make develop` does it.

```sh
export OPENBLAS_NUM_THREADS=1
bench/series "storm-java --duration 12 --set drain_s=5 --set history.commits=20000"
target/release/ledgerline-bench with-store --set store.listing_lag_ms=0 -- \
    .venv/bin/python bench/peers/run.py commits --peers ledgerline --writers 100 --seconds 10 --drain 5
```

Three runs show no clear change in either. `overload-writers` was not timed.

### `storm-java` for 12 s

| Build | Round | Unsaved | Saved a second | Appends, p50 | p99 | Warm | First calls | Cores | PUT |
|---|---|---|---|---|---|---|---|---|---|
| `fa67e32f` | 1 | 0 | 298 | 56.5 | 190 | 103 | 279 | 3.6 | 161 |
| `fa67e32f` | 2, **void** | 103 | 287 | 56.7 | never | never | never | 3.5 | 157 |
| `fa67e32f` | 3 | 0 | 300 | 55.1 | 181 | 151 | 199 | 3.8 | 139 |
| `074dd4df` | 1 | 0 | 295 | 55.0 | 158 | 146 | 201 | 3.3 | 156 |
| `074dd4df` | 2 | 0 | 298 | 53.0 | 175 | 97 | 287 | 3.3 | 152 |
| `074dd4df` | 3 | 0 | 298 | 54.6 | 203 | 99 | 281 | 3.8 | 152 |

The void run had one wrong answer: "the process writers-20 did not finish". Its records were not kept, so it is not known whether the library, the JVM or the benchmark was at fault. Three sound runs do not show that the newer build is free of it.

### 100 Python writers for 10 s

No run had an error, and each table held as many rows as its acknowledged commits wrote.

| Build | Round | Offered and acknowledged | Saved a second | p50 | p99 |
|---|---|---|---|---|---|
| `fa67e32f` | 1 | 3,029 | 300.5 | 53 | 104 |
| `fa67e32f` | 2 | 2,985 | 296.5 | 52 | 101 |
| `fa67e32f` | 3 | 3,019 | 300.1 | 52 | 106 |
| `074dd4df` | 1 | 3,007 | 297.6 | 54 | 111 |
| `074dd4df` | 2 | 2,998 | 298.3 | 52 | 102 |
| `074dd4df` | 3 | 3,000 | 297.1 | 54 | 110 |
