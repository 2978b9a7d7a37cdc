# The Python package

It has to suit a machine with hundreds of small writer processes, and code that forks, threads and presses Ctrl-C.

## Public classes in Python, over a thin native module

Writing the classes in PyO3 would put each signature in Rust and again in a stub, with the docstrings in one or the
other. Here the signatures, types and docstrings are ordinary Python, and the native module is private. It also made
forks easy: a `Table` is only a lake, an id and a name, and a `Lake` opens itself again when its process id changes.

A forked child must not even *drop* what it inherits: closing a pooled connection would take it out of the epoll set
that the parent still uses, and any lock may be held by a thread that the child lacks. So native handles remember their
process, and in any other they are leaked.

## Rows are fetched on the caller's thread, outside the runtime

| Option | Why not |
|---|---|
| Collect the input first | A write could not be larger than memory |
| Pull from inside the write's future | `t.append(other.scan())` would block on the runtime from within it, which panics; a slow generator would stall it |
| Pull on a blocking thread | Breaks generators that are tied to their thread, such as a SQLite cursor; exceptions and Ctrl-C become text |
| **Take turns: fetch a batch, then poll the write until it has taken it** | Chosen |

These were weighed, not built. The tests append a table's own scan in three forms, and raise from a generator.

## Arrow through capsules

`pyo3-arrow` was the first choice, and was dropped after reading it: we need four conversions, and it brings NumPy's
bindings and a set of classes of its own. The four take two `unsafe` lines.

The C stream interface flattens errors to text. `to_arrow` therefore reads everything before it exports, and
`to_batches` exports one batch at a time, so that a damaged file is a `CorruptError` and not pyarrow's.

## One wheel, with the code once

The first wheel held an executable beside the module, since `cluster up` and the demo start copies of themselves. It installed 591 MB.
Now the command is a console script that calls into the module. The wheel is 61 MB, and installs 168 MB.

- **Size.** Stripping alone left the executable at 242 MB, and 48 MB of that were functions that several codegen units each had a copy of. So the profile `wheel` has one unit for most crates.
  The last crates have four or eight, and those that only parse or plan SQL are optimised for size.
- **Start-up.** The entry point is a package of its own, which loads only the native module. `--version` takes 46 ms, where the executable took 13.
- **The allocator.** Servers want mimalloc, and [queries and small writers do not](sql.md). One module has one allocator, so this one chooses at its first allocation, by a variable that the entry point sets.
  The same variable names the script, for starting copies.
- **Other machines.** `make wheel` links with Zig against glibc 2.28, which needs no container. auditwheel agrees with the tag, but the wheel has run only on glibc 2.36. `pip install .` links for its own machine.

Processor time for each request, in µs, over four alternating runs on a machine with a load average of about 55. The noise is larger than any difference.

| | The executable of 0.1.0 | The wheel's command |
|---|---|---|
| Three store nodes, 1,500 puts a second | 1,117, 873, 867, 1,041 | 828, 919, 669, 1,064 |
| The same, 4,000 gets of absent keys a second | 288, 249, 256, 304 | 176, 253, 218, 166 |
| A relay, 20 writers appending | 868, 725, 482, 768 | 480, 690, 495, 630 |

`make test` keeps its debug build in `.tools/`, so that it never replaces the optimised one in `.venv/`.

## How long the wheel takes to build

With one codegen unit everywhere, `ledgerline-sql` kept one core busy for 10 minutes, and then the module did for 9. Symbol sizes (`nm -S`) showed the same code compiled many times.

| What was copied | How much | What we did |
|---|---|---|
| sqlparser's walk, for each type of visitor | About 7 of the SQL crate's 12 MB | `ledgerline_expr::walk` passes visitors as trait objects |
| The decoder of a table's state, which a hint's summary holds | About 1 MB in each crate that reads a log | Each kind of object is declared with `codec::kinds!` |
| The SQL session, the commit path and cleanup, since an `async fn` is compiled where it is awaited | With the decoders, 12 of the command's 18 MB, though its units also fell from eight to four | Eighteen functions return a `BoxFuture` |

The command's `main` was also generic, which put every command into the module. The module is built last and alone.

All builds shared 32 cores with other work, which inflates both times. The last three ran under `nice`, mostly at a load average above 100. The changes were not timed one by one.

| Build | Crates built | Minutes | Processor-minutes | Installed MB |
|---|---|---|---|---|
| One unit everywhere | All | 24 | 98 | 168 |
| One walk, a plain `main`, and 4 to 16 units for the last crates | All | 16.4 | 106 | 194 |
| Also the decoders and boxed futures, with 4 or 8 units | Ours | 5.9 | 35 | 165 |
| Eight units for the SQL crate (`a879c480`, kept) | Ours | 5.8 | 38 | 168 |

More units alone were not enough: they save no processor time, and each has its own copies. From scratch, on 28 cores that had no other work, the final profile took 6:05 and 5:35, and 95 and 90 processor-minutes.
The gain from the SQL crate's eight units is within the noise. DataFusion's optimiser was left at full optimisation, since every query runs it.

That last wheel passed `scripts/check-wheel.py`. The install from a git URL ran the same trials, but took 207 MB. Cargo does not pass `strip` on to a package that has settings of its own,
and only Zig's linker had hidden that. With the setting on that package, a build by pip installs 168 MB too, and passes the check.

Median times in ms, on a lake in `/dev/shm`, over three alternating runs. None is slower by more than the noise.

| | 0.1.0 | One unit everywhere | `a879c480` |
|---|---|---|---|
| Append 10 rows | 2.5, 2.6, 2.5 | 2.8, 2.6, 2.5 | 2.5, 2.5, 2.4 |
| Append 5 million rows | 236, 241, 230 | 249, 229, 223 | 220, 239, 223 |
| Scan them | 70, 66, 65 | 93, 72, 65 | 71, 63, 67 |
| SQL: filter, group and sort 100 rows | 10.4, 9.7, 9.0 | 9.4, 9.6, 8.8 | 8.9, 9.3, 8.8 |
| SQL: join and group 5 million rows | 187, 171, 148 | 172, 198, 150 | 153, 142, 159 |

## What a process costs

Two runs of an optimised build on a busy machine, in CPU time and private memory: the import takes 36 to 50 ms and 8 MB.
Opening a lake with three `http` endpoints takes 1.0 to 1.4 ms, runtime included, and a second lake with one `https`
endpoint 3.1 to 4.4 ms. Importing pyarrow and making one small table adds 50 MB and 32 threads, which is why the package
never imports it unasked.
