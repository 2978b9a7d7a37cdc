# Records of runs

Each record names the builds that it measured. [Performance](../../docs/performance.md) has today's figures.

- [after-the-work-on-speed.md](after-the-work-on-speed.md): seven workloads, and appends from Java and Python, on 0.4.0 and after the work on speed, in turn.
- [after-the-first-fixes.md](after-the-first-fixes.md): three workloads on 0.4.0 and on the first fixes to it, in turn.
- [release-0.4.0.md](release-0.4.0.md): every timing of this release, in turn with the previous one.
- [first-calls.md](first-calls.md): short runs of the main job before this release, with their floors and bills.
- [open-parts.md](open-parts.md): the previous release, in turn with 0.1.0.
- [sessions.md](sessions.md): the main job with framed connections and relayed reads, beside the build before.
- [one-put.md](one-put.md): the main job as thin clients, carried files and receipts came in, and then beside 0.1.0.
- [against-0.1.0.md](against-0.1.0.md): five workloads on 0.1.0 and on its successor in turn, and how long the demo takes.
- [performance.md](performance.md): the main job on one machine before 0.1.0, with the baseline, the peers and two plots.
- [machines.md](machines.md): separate machines, ten times the load and half an hour of `corvid`, before 0.1.0.
- [scale.md](scale.md): long histories, many files, many tables and giant commits, before 0.1.0.
- [reads.md](reads.md): TPC-H beside DataFusion, and loads through the catalog, before 0.1.0.
- [checks.md](checks.md): runs of the model, the simulation and the black-box check, and what they found.
- [unexplained.md](unexplained.md): attempts to repeat what earlier runs left unexplained.
- [outside-check.patch](outside-check.patch): carries the outside check of promises over to floating parts and stopped jobs.
