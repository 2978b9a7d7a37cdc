"""How much load there is, who makes it, and in which process."""

from . import (
    actors,
    backups,
    by_key,
    crowds,
    doubters,
    floods,
    historians,
    keepers,
    keyed,
    lifecycle,
    newcomers,
    ordering,
    overtakers,
    publishers,
    readers,
    relayed,
    replacers,
    rivals,
    scenes,
    sql,
    statements,
    twins,
    undroppers,
    upkeep,
    veterans,
    zombies,
)

# Each has a small value, one for --corvid, and a meaning.
SIZES = {
    "processes": (8, 16, "client processes"),
    "tables": (12, 2000, "tables that streams write to"),
    "streams": (40, 400, "streaming writers, a quarter of them named"),
    "rate": (40, 300, "their commits a second"),
    "rows": (20, 1000, "mean rows in a stream's commit"),
    "mergers": (4, 60, "batch merges"),
    "merge_keys": (2000, 1_000_000, "the most keys in a merge"),
    "merge_seconds": (1, 10, "mean seconds that a merge works before it commits"),
    "merge_every": (1, 60, "mean seconds from one of a merger's merges to its next"),
    "compactors": (3, 40, "compactors"),
    "compact_every": (1, 10, "likewise"),
    "effort": ("normal", "background", "the compactors' effort"),
    "cleaners": (3, 6, "cleaners"),
    "clean_every": (0.4, 4.0, "likewise"),
    "tellers": (3, 2, "bank tellers, and as many writers of small colliding changes"),
    "analysts": (16, 32, "readers' handles, with the read-only key"),
    "reads": (16, 100, "their reads a second"),
    "thorough": (1.0, 0.03, "the share of reads that fetch rows, and of other costly calls"),
    "sql": (0, 0, "writers in SQL, and as many readers and seekers of write skew"),
    "movers": (
        0,
        0,
        "clients that rename and drop tables; others reuse pins' names, stage, replay",
    ),
    "newcomers": (0, 0, "shufflers of names, and of keys; four times as many readers start cold"),
    "keepers": (0, 0, "clients that change retention and grace behind frozen cleaners"),
    "cold": (0, 0, "streams, and as many cleaners, that take a new handle for each call"),
    "couriers": (0, 0, "writers to one table after another; twice as many take snapshots"),
    "historians": (0, 0, "readers of the past of tables that they rename, swap and drop"),
    "doubters": (0, 0, "callers who lose the store at each step of each kind of call"),
    "changers": (0, 0, "writers and readers by key, some of whose writes give `since`"),
    "sharers": (0, 0, "heavy streams of upserts, whose tables the maintainers must share"),
    "directors": (0, 0, "clients that play each of the scenes, in which a request is held up"),
    "rivals": (0, 0, "clients that race inserts of one key; as many race partial upserts"),
    "redoers": (0, 0, "clients that race statements and yielding transactions with streams"),
    "flooders": (0, 0, "clients that send floods of transactions; as many send floods of files"),
    "followers": (0, 0, "clients that read through relays what they have committed directly"),
    "publishers": (0, 0, "clients whose subscribers are killed and frozen; as many add columns"),
    "transactors": (0, 0, "clients that open parts in the hot tables"),
    "overtakers": (0, 0, "processes that open parts in tables of their own, and write past them"),
    "undroppers": (0, 0, "clients that race undrops with purges"),
    "replacers": (0, 0, "clients that replace a table by a query of itself, beside its writers"),
    "veterans": (0, 0, "clients whose writers keep their handles while their tables are changed"),
    "twins": (0, 0, "clients whose subscribers share a name, beside unsubscribes and undrops"),
    "copiers": (0, 0, "clients that back up the lake, kill the backup, and read the copy"),
    "crowd": (0, 0, "readers in one process of one thread, each with its own handle"),
    "crowd_reads": (20, 20, "their reads a second"),
    "engines": (0, 0, "writers through the Iceberg catalog, and as many readers"),
    "row_changers": (0, 0, "DuckDBs beside those, which update, delete and merge"),
    "bulk": (0, 0, "keys that one more such writer rewrites in each commit"),
    "retention": (15, 40, "seconds, for half of the tables; the others have an hour"),
    "grace": (10, 30, "seconds, likewise"),
    "via": ("auto:3,inbox:1,direct:1", "auto:48,inbox:1,direct:1", "how clients commit, by weight"),
}
# As many of each as Corvid has, but none ever rests, and every read fetches rows.
OVERLOAD = {"processes": 32, "tellers": 6, "analysts": 3000} | {
    name: SIZES[name][0]
    for name in ("merge_every", "compact_every", "effort", "clean_every", "thorough", "via")
}


def add_flags(parser):
    flag = parser.add_argument
    flag("--seconds", type=float, default=60)
    flag("--site", default="here", help="a name that no other machine's load has")
    flag("--share", default="1/1", help="I/N: run the Ith of N equal shares of the load")
    flag("--corvid", action="store_true", help="the full load, except for the sizes given")
    flag("--overload", action="store_true", help="far more than --corvid, with no --sustain")
    flag("--sustain", action="store_true", help="demand that the rate is saved, as --corvid does")
    for name, (small, full, meaning) in SIZES.items():
        explained = f"{meaning}: {small}, or {full} in full"
        flag(f"--{name.replace('_', '-')}", type=type(small), help=explained)
    flag("--multi-table", type=float, default=0.05, help="the share of commits in transactions")
    flag("--careless", action="store_true", help="engines delete their files after any error")
    flag("--uploads", action="store_true", help="the main tables carry no files in their logs")
    flag("--zombies", type=int, default=0, help="processes that freeze at each step of a call")
    flag("--calls", default=",".join(zombies.CALLS), help=f"theirs; also {zombies.MORE_CALLS}")
    flag("--zombie-cases", type=int, default=10**6, help="try only so many calls and steps")
    flag("--moments", type=int, default=zombies.MOMENTS, help="how many steps of each call")


def settle(options):
    for name, (small, full, _) in SIZES.items():
        if getattr(options, name) is None:
            size = full if options.corvid or options.overload else small
            setattr(options, name, OVERLOAD.get(name, size) if options.overload else size)
    options.sustain |= options.corvid and not options.overload
    return options


def _mine(options, count):
    share, shares = map(int, options.share.split("/"))
    return range(share - 1, count, shares)


def _streams(options):
    named = options.streams // 4
    return {actors.Stream: options.streams - named, actors.NamedStream: named}


def offered(options):
    """This site's share of the streams' commits a second."""
    mine = sum(len(_mine(options, count)) for count in _streams(options).values())
    return options.rate * mine / options.streams


def faces(options):
    counts = {"sql": options.sql, "iceberg": options.engines}
    counts |= {"duckdb": options.engines and options.row_changers}
    return ["python"] + [face for face, count in counts.items() if count]


def notes(options):
    """The kinds of event without which this site's part of a run shows nothing."""
    counts = {"sought": options.keepers, "reread": options.historians, "outcome": options.doubters}
    counts |= {"got": options.changers, "tidied": options.engines * options.careless}
    counts |= {"shared": options.sharers, "inserts": options.rivals}
    return [kind for kind, count in counts.items() if _mine(options, count)]


def _players(options):
    counts = dict.fromkeys([floods.Queuer, floods.Packer], options.flooders)
    counts |= {statements.Redoer: options.redoers, relayed.Follower: options.followers}
    counts |= dict.fromkeys([publishers.Publisher, publishers.Widener], options.publishers)
    counts |= {backups.Copier: options.copiers, undroppers.Undropper: options.undroppers}
    counts |= {replacers.Replacer: options.replacers}
    counts |= {veterans.Veteran: options.veterans, twins.Twins: options.twins}
    counts |= {overtakers.Witness: min(1, options.transactors)}
    return counts | {rivals.Omitter: options.rivals, relayed.Lingerer: options.followers}


def played(options):
    """Likewise, the scenes."""
    native = [kind.scene for kind in scenes.DIRECTORS if _mine(options, options.directors)]
    if native and not getattr(options, "relays", 0):
        native.remove(scenes.ReadOnlyStaller.scene)
    native += [kind.scene for kind, count in _players(options).items() if _mine(options, count)]
    native += [overtakers.Overtaker.scene] * bool(options.overtakers)
    return native + [scenes.OVERWRITE] * bool(options.engines and options.directors)


def keeps_notes(options):
    """Notes cost a read of every commit, so only two sites take them, and only those clean."""
    return int(options.share.split("/")[0]) <= 2


def cast(options, kind):
    """Everyone in this site's processes of one kind, as (class, number)."""
    if kind == "auditor":
        return [(upkeep.Auditor, number) for number in range(len(upkeep.audited(options)))]
    if kind == "straggler":
        return [(crowds.Straggler, number) for number in range(4 * options.count)]
    if kind == "overtaker":
        return [(overtakers.Overtaker, number) for number in range(options.count)]
    if kind == "crowd":
        counts = {crowds.Visitor: options.crowd, crowds.Host: crowds.WRITERS}
        return [(who, number) for who, count in counts.items() for number in range(count)]
    if kind == "engine":
        from . import iceberg  # only these need PyIceberg

        counts = dict.fromkeys([iceberg.EngineWriter, iceberg.EngineAnalyst], options.engines)
        counts |= {iceberg.BulkWriter: int(options.bulk > 0), iceberg.Overwriter: options.directors}
        if options.row_changers:
            from .row_changers import RowChanger  # and only this DuckDB's extensions

            counts[RowChanger] = options.row_changers
        return [(who, number) for who, count in counts.items() for number in range(count)]
    counts = _streams(options) | {
        actors.Merger: options.mergers,
        upkeep.Compactor: options.compactors,
        readers.Analyst: options.analysts,
        actors.Teller: options.tellers,
        actors.Tinkerer: options.tellers,
        readers.Pinner: 2,
        actors.Namer: 2,
    }
    counts |= dict.fromkeys([sql.SqlWriter, sql.SqlAnalyst, sql.Sentry], options.sql)
    counts |= dict.fromkeys([lifecycle.Mover, actors.Stager], options.movers)
    counts |= {lifecycle.Repinner: options.movers, actors.Sleeper: 4 * options.movers}
    counts |= dict.fromkeys([newcomers.Shuffler, newcomers.Archivist], options.newcomers)
    counts |= {newcomers.Newcomer: 4 * options.newcomers, keyed.Rekeyer: options.newcomers}
    counts |= {keepers.Keeper: options.keepers, keepers.ColdStream: options.cold}
    counts |= {ordering.Courier: options.couriers, ordering.Surveyor: 2 * options.couriers}
    counts |= {historians.Historian: options.historians, doubters.Doubter: options.doubters}
    counts |= {by_key.Changer: options.changers, overtakers.Transactor: options.transactors}
    counts |= {by_key.Sharer: options.sharers}
    counts |= dict.fromkeys(scenes.DIRECTORS, options.directors)
    counts |= {rivals.Inserter: options.rivals} | _players(options)
    everyone = [(who, number) for who, count in counts.items() for number in _mine(options, count)]
    cleaners = options.cleaners // min(2, int(options.share.split("/")[1])) * keeps_notes(options)
    cold = options.cold * keeps_notes(options)
    everyone += [(keepers.ColdCleaner, number) for number in range(cold)]
    return everyone + [(upkeep.Cleaner, number) for number in range(cleaners)]
