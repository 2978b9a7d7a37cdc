"""An engine that asks for a moment gets the table as it was, or an error."""

import contextlib
import json
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import UTC, datetime, timedelta

import duckdb
import ledgerline as ll
import pytest
from conftest import SCHEMA, ids, rows
from gateway import gateway
from storage.test_clocks import run_ahead  # noqa: F401

from engines import IS_DUCKDB_1, TOKEN, Catalog, EngineError
from engines.test_spark import start_spark

AHEAD = {"async-micro-batch-planning-enabled": True, "streaming-max-files-per-micro-batch": 1000}


def both(lake, id):
    with lake.transaction() as transaction:
        for name in "ab":
            transaction.table(name).append(rows(id))


def found(db, name):
    return [
        id for (id,) in db.execute(f"SELECT id FROM lake.default.{name} ORDER BY id").fetchall()
    ]


def milliseconds(time):
    return (time - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1)


def begin(db):
    """DuckDB asks by the millisecond."""
    time.sleep(0.002)
    db.execute("BEGIN; SELECT now()")
    time.sleep(0.002)


def test_a_duckdb_transaction_sees_all_of_a_transaction_or_none(catalog):
    lake, readers = catalog.lake, [catalog.duckdb(TOKEN) for _ in range(3)]
    _, b = (lake.create_table(name, SCHEMA) for name in "ab")
    for id, db in enumerate(readers):
        begin(db)
        assert found(db, "a") == list(range(id))
        both(lake, id)
    b.compact()
    b.delete("id = 0")
    catalog.restart()
    assert [found(db, "b") for db in readers] == [[], [0], [0, 1]]
    readers[1].execute("INSERT INTO lake.default.b VALUES (7, 'oslo', 1); COMMIT")
    assert found(readers[1], "b") == ids(b.scan()) == [1, 2, 7]


def test_duckdb_sees_all_or_none_of_a_transaction_whose_verdict_is_on_its_way(catalog):
    lake, db = catalog.lake, catalog.duckdb()
    for name in "ab":
        lake.create_table(name, SCHEMA).append(rows(0))
    sent, let_through = threading.Event(), threading.Event()

    def hold_verdict(method, path, forward):
        if method == "PUT" and "/lake/log/" in path:
            sent.set()
            let_through.wait(60)
        return forward()

    with gateway(catalog.endpoint, hold_verdict) as url, ThreadPoolExecutor(2) as pool:
        writer = pool.submit(both, ll.open(catalog.uri, {"endpoint": url}), 1)
        assert sent.wait(60)
        begin(db)
        first = pool.submit(found, db, "a")
        wait([first], timeout=1)
        let_through.set()
        wait([writer, first])
    assert found(db, "b") == first.result()


def test_duckdb_sees_all_or_none_though_its_clock_is_ahead_of_the_writer_s(
    shared_cluster,
    folder,
    run_ahead,  # noqa: F811
):
    with Catalog(str(folder)) as catalog:
        for name in "ab":
            catalog.lake.create_table(name, SCHEMA).append(rows(0))
        db = catalog.duckdb()
        begin(db)
        first = found(db, "a")
        inserts = "".join(f"INSERT INTO {name} (id) VALUES (1); " for name in "ab")
        with contextlib.suppress(json.JSONDecodeError):  # It prints a line for each statement.
            run_ahead(-3, folder, "sql", f"BEGIN; {inserts} COMMIT")
        assert found(db, "b") == first


def test_duckdb_does_not_miss_a_transaction_that_is_dated_ahead(
    shared_cluster,
    folder,
    run_ahead,  # noqa: F811
):
    with Catalog(str(folder)) as catalog:
        lake, db = catalog.lake, catalog.duckdb()
        for name in "abc":
            lake.create_table(name, SCHEMA).append(rows(0))
        run_ahead(600, folder, "sql", "INSERT INTO c (id) VALUES (1)")
        # Whatever its reader writes is dated after it.
        assert ids(lake.table("c").scan()) == found(db, "c") == [0, 1]
        both(lake, 1)
        with pytest.raises(duckdb.Error, match=r"DuckDB would miss it.*@v2"):
            found(db, "a")
        assert found(db, '"a@v2"') == [0, 1]


@pytest.mark.timeout(600)
def test_spark_writes_to_a_table_that_is_dated_ahead(
    shared_cluster,
    folder,
    run_ahead,  # noqa: F811
    tmp_path,
    monkeypatch,
):
    monkeypatch.setenv("MASTER", "local[1]")
    with Catalog(str(folder)) as catalog:
        table = catalog.lake.create_table("t", SCHEMA)
        run_ahead(1800, folder, "sql", "INSERT INTO t (id) VALUES (0), (1)")
        with start_spark(catalog, tmp_path) as spark:
            spark.sql("INSERT INTO lake.default.t VALUES (2, 'oslo', 1)")
            spark.sql("DELETE FROM lake.default.t WHERE id = 1")
        assert ids(table.scan()) == [0, 2]


def dated_early(catalog, lead):
    """A gateway to the catalog, through which DuckDB's clock seems so far ahead."""

    def shift(method, path, forward):
        status, headers, body = forward()
        earlier = lambda it: b'-ms":%d' % (int(it[1]) - lead)  # noqa: E731
        return status, headers, re.sub(rb'-ms":(\d{13})\b', earlier, body)

    return gateway(catalog.url, shift)


@pytest.mark.parametrize("before", [[], [0]], ids=["new", "filled"])
@pytest.mark.parametrize("lead", [0, 90, 300, 1000, 60_000])
def test_duckdb_sees_all_or_none_though_its_clock_is_ahead_of_the_catalog_s(catalog, lead, before):
    for name in "ab":
        table = catalog.lake.create_table(name, SCHEMA)
        for id in before:
            table.append(rows(id))
    with dated_early(catalog, lead) as catalog.url:
        db = catalog.duckdb()
        assert found(db, f'"a@v{len(before)}"') == before
        begin(db)
        try:
            first = found(db, "a")
        except duckdb.Error as error:
            assert lead > 100 and "clock-is-ahead" in str(error)
        else:
            both(catalog.lake, 1)
            assert found(db, "b") == first == before


@pytest.mark.parametrize("lag", [1000, 60_000])
def test_a_new_duckdb_whose_clock_is_behind_sees_every_transaction(catalog, lag):
    for name in "ab":
        catalog.lake.create_table(name, SCHEMA).append(rows(0))
    both(catalog.lake, 1)
    with dated_early(catalog, -lag) as catalog.url:
        assert found(catalog.duckdb(), "a") == [0, 1]


@pytest.mark.parametrize(("lag", "idle"), [(600_000, 0), (5000, 6)])
def test_a_duckdb_whose_clock_is_behind_does_not_miss_a_later_one(catalog, lag, idle):
    for name in "ab":
        catalog.lake.create_table(name, SCHEMA).append(rows(0))
    with dated_early(catalog, -lag) as catalog.url:
        db = catalog.duckdb()
        time.sleep(idle)
        assert found(db, "a") == [0]
        both(catalog.lake, 1)
        try:
            assert found(db, "a") == [0, 1]
        except duckdb.Error as error:
            assert "clock-is-behind" in str(error)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both tables have only 0")
def test_a_duckdb_whose_clock_is_a_little_behind_misses_no_transaction(catalog):
    """It picks a version by its own clock, and may have begun that long ago."""
    for name in "ab":
        catalog.lake.create_table(name, SCHEMA).append(rows(0))
    began = []

    def move_before_the_transaction(method, path, forward):
        status, headers, body = forward()
        lag = began[0] - saved + 1 if began else 0
        later = lambda it: b'-ms":%d' % (int(it[1]) + lag)  # noqa: E731
        return status, headers, re.sub(rb'-ms":(\d{13})\b', later, body)

    with gateway(catalog.url, move_before_the_transaction) as catalog.url:
        db = catalog.duckdb()
        time.sleep(0.002)
        both(catalog.lake, 1)
        saved = milliseconds(catalog.lake.table("a").history()[0].timestamp)
        begin(db)
        began.append(db.execute("SELECT epoch_ms(now())").fetchall()[0][0])
        try:
            assert found(db, "a") == found(db, "b") == [0, 1]
        except duckdb.Error as error:
            assert "clock-is-behind" in str(error)
            if milliseconds(datetime.now(UTC)) - saved >= 4000:
                pytest.skip("the machine was so slow that the lag was over 4 s")


def test_a_long_duckdb_transaction_is_not_taken_for_a_slow_clock(catalog):
    for name in "ab":
        catalog.lake.create_table(name, SCHEMA).append(rows(0))
    db = catalog.duckdb(TOKEN)
    begin(db)
    assert found(db, "a") == [0]
    both(catalog.lake, 1)
    time.sleep(5)
    assert found(db, "b") == found(db, "b") == [0]
    db.execute("INSERT INTO lake.default.b VALUES (7, 'oslo', 1); COMMIT")
    assert found(db, "b") == [0, 1, 7]


def test_a_duckdb_query_of_many_tables_is_not_taken_for_a_slow_clock(catalog):
    """The catalog's own waits for these loads come to more than it allows a clock to lag."""
    others = [f"t{number}" for number in range(45)]
    for name in "a", "b", *others:
        catalog.lake.create_table(name, SCHEMA).append(rows(0))
        catalog.load(name)
    db = catalog.duckdb()
    begin(db)
    both(catalog.lake, 1)
    query = " UNION ".join(f"SELECT id FROM lake.default.{name}" for name in [*others, "a", "b"])
    assert db.execute(query).fetchall() == [(0,)]


@pytest.mark.parametrize("other", "ab")
def test_a_long_duckdb_transaction_is_refused_beside_another_cursor(catalog, other):
    """A false error: a slow clock sends the same."""
    for name in "ab":
        catalog.lake.create_table(name, SCHEMA).append(rows(0))
    db = catalog.duckdb()
    begin(db)
    assert found(db, "a") == [0]
    both(catalog.lake, 1)
    time.sleep(5)
    assert found(db.cursor(), other) == [0, 1]
    with pytest.raises(duckdb.IOException, match="clock-is-behind"):
        found(db, "b")


@pytest.mark.skipif(not IS_DUCKDB_1, reason="2.0 itself refuses to send a transaction in parts")
def test_duckdb_is_told_not_to_stage_a_table_before_anything_is_saved(catalog):
    table, db = catalog.lake.create_table("a", SCHEMA), catalog.duckdb(TOKEN)
    for columns in "(id long)", "AS SELECT 1 AS id":
        db.execute("BEGIN; INSERT INTO lake.default.a VALUES (1, 'oslo', 1)")
        with pytest.raises(duckdb.Error, match="STAGE_CREATE_TABLES false"):
            db.execute(f"CREATE TABLE lake.default.new {columns}")
        db.execute("ROLLBACK")
    assert (catalog.lake.tables(), table.version()) == (["a"], 0)


def test_a_duckdb_transaction_that_creates_a_table_saves_all_its_rows_or_none(catalog):
    """Each table in turn refuses its row, as DuckDB sends them in no set order."""
    lake, db = catalog.lake, catalog.duckdb(TOKEN, ", STAGE_CREATE_TABLES false")
    a, b = (lake.create_table(name, SCHEMA, key=["id"]) for name in "ab")
    for id, (taken, other) in enumerate([(a, b), (b, a)]):
        db.execute(f"BEGIN; CREATE TABLE lake.default.new{id} (id long)")
        for name in "ab":
            db.execute(f"INSERT INTO lake.default.{name} VALUES ({id}, 'oslo', 1)")
        taken.upsert(rows(id))
        with pytest.raises(duckdb.Error, match="409"):
            db.execute("COMMIT")
        assert id not in ids(other.scan())


def test_duckdb_is_refused_a_table_that_has_had_too_many_transactions_since_it_began(catalog):
    lake, db = catalog.lake, catalog.duckdb()
    for name in "ab":
        lake.create_table(name, SCHEMA)
    begin(db)
    for id in range(66):
        both(lake, id)
    with pytest.raises(duckdb.Error, match="time-in-the-name"):
        found(db, "b")
    assert found(catalog.duckdb(), "b") == list(range(66))


def test_a_duckdb_query_beside_transactions_finds_its_tables_alike(catalog):
    lake, db = catalog.lake, catalog.duckdb()
    for name in "ab":
        lake.create_table(name, SCHEMA)
    counts = "SELECT (SELECT count(*) FROM lake.default.a), (SELECT count(*) FROM lake.default.b)"
    done = []

    def write():
        for id in range(8):
            time.sleep(0.05)
            both(lake, id)
            done.append(id)

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(write)
        while not writer.done():
            acknowledged, (a, b) = len(done), db.execute(counts).fetchone()
            assert a == b >= acknowledged
        writer.result()


def append_too_many(table):
    """So many that the first five share a snapshot. Gives the millisecond of each."""
    for id in range(260):
        time.sleep(0.003)
        since = table.append(rows(id)).timestamp - datetime.fromtimestamp(0, UTC)
        yield since // timedelta(milliseconds=1)


def check_appends_that_share_a_snapshot(spark, catalog, folder):
    """A stream starts just where it is told to, or fails."""
    table, name = catalog.lake.create_table("many", SCHEMA), "lake.default.many"
    table.append(rows(-1))
    start = catalog.load("many").current_snapshot().snapshot_id

    def follow(since, stream=None):
        checkpoint = folder / f"many{stream or since}"
        return spark.call("follow", name, checkpoint, {"stream-from-timestamp": since})

    assert follow(2**62, "early") == []
    times = list(append_too_many(table))
    for since, stream in (times[0] + 1, None), (times[4], None), (times[2], "early"):
        with pytest.raises(EngineError, match=f"stream-from-{times[0]}-or-{times[4] + 1}"):
            follow(since, stream)
    assert follow(times[0]) == spark.call("appended", name, start) == list(range(260))
    assert follow(times[4] + 1) == list(range(5, 260))
    spark.call("overwrite_checked", name, "SELECT -2L id, '' depot, 1D kg", "id < 0", start)
    assert ids(table.scan()) == [-2, *range(260)]


@pytest.mark.timeout(600)
def test_sparks_asynchronous_planner_gives_appends_from_before_its_start(
    catalog, tmp_path, monkeypatch
):
    """The wrong answer: the rows 0 and 1. It passes the guard at which it should start."""
    monkeypatch.setenv("MASTER", "local[1]")
    table = catalog.lake.create_table("t", SCHEMA)

    def follow(since):
        options = {"stream-from-timestamp": since, "async-micro-batch-planning-enabled": True}
        options["streaming-max-files-per-micro-batch"] = 1000
        return spark.call("follow", "lake.default.t", tmp_path / "stream", options)

    with start_spark(catalog, tmp_path) as spark:
        follow(2**62)
        assert follow(list(append_too_many(table))[2]) == list(range(260))


@pytest.mark.timeout(600)
@pytest.mark.xfail(reason="it waits for a file of the last snapshot", raises=AssertionError)
def test_a_stream_that_plans_ahead_needs_no_limit(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    catalog.lake.create_table("t", SCHEMA).append(rows(1))
    options = {"async-micro-batch-planning-enabled": True}
    with start_spark(catalog, tmp_path) as spark:
        assert spark.call("first_batch_ends", "lake.default.t", tmp_path / "stream", options)


@pytest.mark.timeout(600)
def test_spark_starts_a_stream_at_a_time_and_repeats_no_change(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    table, times = catalog.lake.create_table("t", SCHEMA), []
    for id in range(3):
        times.append(table.append(rows(2 * id, 2 * id + 1)).timestamp)
        time.sleep(0.003)

    def changes(after):
        spark.sql(f"""CALL lake.system.create_changelog_view(table => 'default.t',
                      options => map('start-snapshot-id', '{after}'))""")
        return [tuple(it.values()) for it in spark.sql("SELECT id, _change_type FROM t_changes")]

    with start_spark(catalog, tmp_path) as spark:
        for late, expected in (0, [2, 3, 4, 5]), (1, [4, 5]):
            since = (times[1] - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1) + late
            options = {"stream-from-timestamp": since}
            assert spark.call("follow", "lake.default.t", tmp_path / f"{late}", options) == expected

        check_appends_that_share_a_snapshot(spark, catalog, tmp_path)
        table.delete("id in (4, 5)")
        assert sorted(changes(3)) == [(4, "DELETE"), (5, "DELETE")]
        for first, then in (0, lambda: None), (2, lambda: table.compact(effort="full")):
            after = table.delete(f"id = {first}").version
            catalog.load("t")
            then()
            table.delete(f"id = {first + 1}")
            with pytest.raises(EngineError, match="Delete files are currently not supported"):
                changes(after)


def replace_by_a_longer(catalog, name):
    """Gives the name to another table, each of whose versions has been loaded."""
    catalog.lake.drop_table(name)
    table = catalog.lake.create_table(name, SCHEMA)
    for id in range(10, 14):
        table.append(rows(id))
        catalog.load(name)


@pytest.mark.timeout(600)
def test_a_stream_does_not_go_on_from_its_place_in_another_table(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    table = catalog.lake.create_table("t", SCHEMA)
    for id in range(2):
        table.append(rows(id))

    def follow(stream):
        options = {"streaming-max-files-per-micro-batch": 1}
        return spark.call("follow", "lake.default.t", tmp_path / stream, options)

    with start_spark(catalog, tmp_path) as spark:
        assert follow("caught-up") == follow("behind") == [0, 1]
        # As if it had been stopped after its first batch.
        for batch in (tmp_path / "behind").glob("[oc]*s/*[1-9]*"):
            batch.unlink()
        replace_by_a_longer(catalog, "t")
        for stream in "caught-up", "behind":
            with pytest.raises(EngineError, match="Cannot load current offset"):
                follow(stream)
        assert follow("new") == [10, 11, 12, 13]


@pytest.mark.timeout(600)
def test_nor_does_a_stream_from_the_very_time_of_the_current_snapshot(
    catalog, tmp_path, monkeypatch
):
    monkeypatch.setenv("MASTER", "local[1]")
    table = catalog.lake.create_table("t", SCHEMA)
    table.append(rows(0))
    options = {"stream-from-timestamp": catalog.load("t").current_snapshot().timestamp_ms}

    def follow(stream):
        return spark.call("follow", "lake.default.t", tmp_path / stream, options)

    with start_spark(catalog, tmp_path) as spark:
        assert follow("goes-on") == follow("stays") == []
        catalog.forget("t")
        spark.sql("INSERT INTO lake.default.t VALUES (1, 'oslo', 1)")
        assert follow("goes-on") == [1]
        latest = "SELECT snapshot_id FROM lake.default.t.history WHERE is_current_ancestor"
        assert spark.sql(latest) == [{"snapshot_id": table.version()}]
        replace_by_a_longer(catalog, "t")
        with pytest.raises(EngineError, match="Cannot load current offset"):
            follow("stays")


@pytest.mark.timeout(600)
def test_a_stream_that_plans_ahead_gives_no_row_twice(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    table = catalog.lake.create_table("t", SCHEMA)

    def follow(stream, options=AHEAD):
        return spark.call("follow", "lake.default.t", tmp_path / stream, options)

    with start_spark(catalog, tmp_path) as spark:
        assert follow("had-nothing") == []
        table.append(rows(-1))
        assert follow("ahead") == follow("ordinary", {}) == [-1]
        list(append_too_many(table))
        catalog.forget("t")
        for stream, options in ("ahead", AHEAD), ("ordinary", AHEAD), ("ordinary", {}):
            with pytest.raises(EngineError, match="this-place-is-forgotten"):
                follow(stream, options)
        for stream, options in ("had-nothing", AHEAD), ("new", AHEAD), ("new-ordinary", {}):
            assert follow(stream, options) == list(range(-1, 260))
        spark.sql("DELETE FROM lake.default.t WHERE id > 0")
        assert ids(table.scan()) == [-1, 0]


@pytest.mark.timeout(600)
def test_nor_does_it_once_another_servers_history_has_won(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    limit = {"ledgerline.incremental-commits": "300"}
    table = catalog.lake.create_table("t", SCHEMA, properties=limit)
    options = AHEAD | {"stream-from-timestamp": list(append_too_many(table))[-1] + 2}
    metadata = catalog.load("t").metadata_location.removeprefix("s3://")
    latest = metadata.rsplit("/", 1)[0] + "/latest"
    earlier = catalog.store().open_input_stream(latest).read()
    table.append(rows(-1))
    with start_spark(catalog, tmp_path) as spark:
        follow = "follow", "lake.default.t", tmp_path / "stream", options
        assert spark.call(*follow) == [-1]
        list(append_too_many(table))
        with catalog.store().open_output_stream(latest) as file:
            file.write(earlier)
        catalog.store().delete_file(metadata.replace("metadata.json", "next"))
        catalog.restart()
        with pytest.raises(EngineError, match="this-place-is-forgotten"):
            spark.call(*follow)


@pytest.mark.timeout(600)
def test_nor_if_its_place_was_noted_after_spark_had_loaded_the_table(
    catalog, tmp_path, monkeypatch
):
    monkeypatch.setenv("MASTER", "local[1]")
    table, store = catalog.lake.create_table("t", SCHEMA), catalog.store()
    table.append(rows(-1))
    cache = catalog.load("t").metadata_location.rsplit("/", 2)[0].removeprefix("s3://")

    def follow(prefix, stream):
        return spark.call("follow", f"{prefix}.default.t", tmp_path / stream, AHEAD)

    with start_spark(catalog, tmp_path) as spark:
        assert follow("lake", "stream") == [-1]
        notes = {}
        for key in f"{cache}/places/0", f"{cache}/places/sum":
            notes[key] = store.open_input_stream(key).read()
            store.delete_file(key)
        list(append_too_many(table))
        catalog.forget("t")
        spark.call("add_catalog", "cached", catalog.url)
        # Its header hides this cache, which keeps one handle for both streams.
        spark.sql("SET `spark.sql.catalog.cached.cache-enabled` = true")
        spark.sql("SET `spark.sql.catalog.cached.cache.expiration-interval-ms` = -1")
        assert follow("cached", "new") == ids(table.scan())
        for key, note in notes.items():
            with store.open_output_stream(key) as file:
                file.write(note)
        with pytest.raises(EngineError, match="this-place-is-forgotten"):
            follow("cached", "stream")


@pytest.mark.timeout(600)
@pytest.mark.xfail(reason="each run looks for the stream's first snapshot", raises=EngineError)
def test_a_stream_of_what_is_available_keeps_its_place(catalog, tmp_path, monkeypatch):
    monkeypatch.setenv("MASTER", "local[1]")
    table = catalog.lake.create_table("t", SCHEMA)
    table.append(rows(0))
    catalog.load("t")
    table.configure(properties={"ledgerline.incremental-commits": "1"})
    with start_spark(catalog, tmp_path) as spark:
        run = "first_batch_ends", "lake.default.t", tmp_path / "stream", {}
        spark.call(*run)
        catalog.forget("t")
        spark.call(*run)


def test_a_stream_can_start_between_any_two_appends(lake, folder, shared_cluster):
    table = lake.create_table("t", SCHEMA)
    for id in range(300):
        last = table.append(rows(id))
        time.sleep(0.001)
    with Catalog(str(folder)) as catalog:
        engine = catalog.load("t")
        earlier = [
            it
            for it in engine.snapshots()
            if it.timestamp_ms < last.timestamp.timestamp() * 1000 - 1
        ]
        start = max(earlier, key=lambda it: it.timestamp_ms).snapshot_id
        assert len(earlier) > 1
        assert ids(engine.incremental_append_scan(from_snapshot_id_exclusive=start))[0] > 290
