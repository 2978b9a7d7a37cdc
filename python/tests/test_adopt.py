"""Tables that deltalake, PyIceberg and pyarrow wrote, against those libraries' own readers."""

import json
import os
import shutil
import string
import struct
import time
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import ledgerline as ll
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from conftest import ids, rows, run_json
from deltalake import DeltaTable, write_deltalake
from engines import by_id
from pyarrow import fs
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import RESTError
from pyiceberg.transforms import BucketTransform, DayTransform, TruncateTransform
from pyiceberg.types import LongType, StringType

FREIGHT = pa.schema(
    [
        ("id", pa.int64()),
        ("depot", pa.string()),
        ("day", pa.date32()),
        ("seen", pa.timestamp("us", "UTC")),
        ("fee", pa.decimal128(9, 2)),
        ("kg", pa.float64()),
        ("boxes", pa.int32()),
        ("late", pa.bool_()),
        ("note", pa.string()),
        ("stops", pa.list_(pa.struct([("town", pa.string())]))),
        ("tags", pa.map_(pa.string(), pa.int64())),
    ]
)
DEPOTS = ["oslo", "a b/c=d%20é", None]
# Each names a value at the very end of some file's range, which wrong statistics would skip.
CONDITIONS = [
    "depot = 'a b/c=d%20é'",
    "depot is null",
    "day = date '2027-01-02'",
    "seen >= timestamp '2027-01-01 00:00:11.000999+00:00'",
    "seen <= timestamp '2027-01-01 00:00:00.000999+00:00'",
    "fee = 12.21",
    "fee = 0",
    "kg > 1000",
    "boxes = -11 or not late",
    f"note = '{'z' * 70}11'",
]


def freight(*numbers):
    def row(n):
        return {
            "id": n,
            "depot": DEPOTS[n % 3],
            "day": date(2027, 1, 1 + n % 2),
            "seen": datetime(2027, 1, 1, 0, 0, n, 999, UTC),
            "fee": Decimal("1.11") * n,
            "kg": float("inf") if n == 4 else n / 2,
            "boxes": -n,
            "late": n % 4 > 0,
            "note": f"{'z' * 70}{n:02}",
            "stops": [{"town": f"t{n}"}],
            "tags": [("a", n)],
        }

    return pa.Table.from_pylist([row(n) for n in numbers], FREIGHT)


def assert_same(table, theirs):
    assert by_id(table.scan().to_arrow()) == by_id(theirs)
    assert table.scan().count() == len(theirs)
    for where in CONDITIONS if "fee" in theirs.column_names else []:
        expected = duckdb.from_arrow(theirs).filter(where.replace("timestamp", "timestamptz"))
        assert ids(table.scan(where=where)) == sorted(id for id, *_ in expected["id"].fetchall())
    table.verify()


def parquet_files(folder):
    return {path for path in folder.rglob("*.parquet") if "_delta_log" not in path.parts}


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@pytest.fixture
def iceberg(source):
    source.mkdir()
    catalog = SqlCatalog("theirs", uri="sqlite://", warehouse=source.as_uri())
    catalog.create_namespace("db")
    return catalog


@pytest.mark.parametrize("by", [[], ["depot", "day"], ["seen", "fee", "kg", "boxes", "late"]])
def test_a_delta_table_is_followed_through_its_changes(lake, folder, source, by):
    write_deltalake(source, freight(*range(12)), partition_by=by)
    report = lake.adopt("t", source)
    assert (report.version, report.created, report.format, report.rows) == (1, True, "delta", 12)
    assert "vacuum" in report.warnings[0]
    table = lake.table("t")
    assert_same(table, freight(*range(12)))
    assert len(table.scan(where="id = 99").files()) == 0
    assert table.settings().partition_by == [name for name in by if name != "kg"]

    wider = freight(20).append_column("extra", [[7]])
    for version, change in enumerate(
        [
            lambda: write_deltalake(source, freight(12, 13), mode="append"),
            lambda: DeltaTable(source).delete("id in (1, 12)"),
            lambda: (DeltaTable(source).create_checkpoint(), DeltaTable(source).delete("id = 2")),
            lambda: write_deltalake(source, wider, mode="append", schema_mode="merge"),
            lambda: DeltaTable(source).restore(1),
        ],
        start=2,
    ):
        change()
        assert lake.adopt("t", source).version == version
        assert_same(table, DeltaTable(source).to_pyarrow_table(engine="datafusion"))
    assert lake.adopt("t", source).version == table.version() == 6
    assert ids(table.scan(version=1)) == list(range(12))
    assert parquet_files(folder) == set()


@pytest.mark.parametrize("mode", ["name", "id"])
def test_a_delta_tables_columns_are_found_by_their_mapping(lake, source, mode):
    settings = {"delta.columnMapping.mode": mode}
    write_deltalake(source, freight(*range(12)), partition_by=["depot"], configuration=settings)
    lake.adopt("t", source)
    assert_same(lake.table("t"), freight(*range(12)))
    assert len(lake.table("t").scan(where="id = 99").files()) == 0


def test_an_iceberg_table_is_followed_through_renames_and_new_partitions(lake, iceberg):
    theirs = iceberg.create_table("db.t", FREIGHT)
    assert lake.adopt("t", theirs.metadata_location).rows == 0
    table = lake.table("t")

    def follow():
        assert lake.adopt("t", theirs.metadata_location).format == "iceberg"
        assert_same(table, theirs.scan().to_arrow())

    theirs.append(freight(*range(6)))
    theirs.update_spec().add_identity("depot").add_identity("day").commit()
    theirs.append(freight(*range(6, 12)))
    follow()
    assert len(table.scan(where="id = 99").files()) == 0
    theirs.delete("id = 7")
    with theirs.update_schema() as schema:
        schema.rename_column("note", "memo").delete_column("tags")
        schema.update_column("boxes", LongType()).rename_column("stops.element.town", "city")
    theirs.update_schema().add_column("note", StringType()).commit()
    follow()
    with theirs.update_spec() as spec:
        spec.add_field("id", BucketTransform(4)).add_field("seen", DayTransform())
        spec.add_field("memo", TruncateTransform(2))
    assert "memo" in lake.adopt("t", theirs.metadata_location).warnings[1]
    assert table.settings().partition_by == ["depot", "day", "bucket(4, id)", "day(seen)"]
    follow()


def test_iceberg_files_without_ids_go_by_the_name_mapping(lake, iceberg, source):
    pq.write_table(rows(1, 2), source / "old.parquet")
    theirs = iceberg.create_table("db.t", rows().schema)
    theirs.add_files([str(source / "old.parquet")])
    theirs.update_schema().rename_column("kg", "weight").commit()
    lake.adopt("t", theirs.metadata_location)
    assert_same(lake.table("t"), theirs.scan().to_arrow())
    assert lake.table("t").scan(["weight"]).to_arrow()[0].to_pylist() == [10.0, 20.0]


def test_a_hive_folder_gives_its_partitions_values(lake, source):
    def write(rows, name):
        by = ["depot", "day", "boxes"]
        pq.write_to_dataset(rows, source, partition_cols=by, basename_template=name + "{i}.parquet")

    write(freight(*range(12)), "a")
    assert lake.adopt("t", source).format == "hive"
    table = lake.table("t")
    assert_same(table, freight(*range(12)))
    assert len(table.scan(where="day = '2027-01-01' and depot is null").files()) == 2

    write(freight(12).append_column("extra", [[7]]), "b")
    next(source.rglob("boxes=-3/*")).unlink()
    report = lake.adopt("t", source)
    assert (report.files_added, report.files_removed) == (1, 1)
    assert ids(table.scan(where="extra is null")) == [n for n in range(12) if n != 3]
    lake.adopt("oslo", source / "depot=oslo")
    assert lake.table("oslo").scan(["depot"]).to_arrow()[0].unique().to_pylist() == ["oslo"]


def test_a_large_file_is_filtered_by_a_column_that_it_lacks(lake, source):
    data = pa.table(
        {"id": range(400_000), "kg": [1.5, 2.5] * 200_000, "depot": ["a", "b"] * 200_000}
    )
    pq.write_to_dataset(data, source, partition_cols=["depot"])
    lake.adopt("t", source)
    for where in ["upper(depot) = 'B'", "depot = 'b' or id = 8", "depot <> 'a' and id % 1000 = 1"]:
        expected = duckdb.from_arrow(data).filter(where).order("id").to_arrow_table()
        assert lake.table("t").scan(where=where).to_arrow().sort_by("id") == expected
        summary = lake.sql(f"SELECT count(*) n, max(depot) hub FROM t WHERE {where}").to_arrow()
        assert summary.to_pylist() == [{"n": len(expected), "hub": "b"}]


def test_a_partition_is_text_unless_it_can_be_spelt_again(lake, source):
    data = pa.table({"id": [1, 2], "zip": ["007", "12"], "bay": ["1", "2"]})
    ds.write_dataset(
        data, source, format="parquet", partitioning=["zip", "bay"], partitioning_flavor="hive"
    )
    lake.adopt("guessed", source)
    assert lake.table("guessed").schema.types == [pa.int64(), pa.string(), pa.int64()]
    lake.adopt("told", source, partition_types={"bay": pa.string()})
    assert_same(lake.table("told"), data)


def test_an_adopted_table_is_a_table_like_any_other(lake, source):
    write_deltalake(source, rows(1, 2), partition_by=["depot"])
    write_deltalake(source, rows(3, depot="lyon"), mode="append")
    lake.adopt("t", source, key=["id"])
    table = lake.table("t")
    table.configure(grace=600)
    write_deltalake(source, rows(4), mode="append")
    lake.adopt("t", source)
    assert ids(table.changes(2)) == [4]
    table.upsert(rows(2, depot="bern"))
    table.update({"kg": 0.0}, where="depot = 'lyon'")
    table.rename_column("depot", "hub")
    table.drop_column("kg")
    table.add_column(pa.field("kg", pa.float64()))
    hubs = {1: "oslo", 2: "bern", 3: "lyon", 4: "oslo"}
    expected = [{"id": id, "hub": hub, "kg": None} for id, hub in hubs.items()]
    assert by_id(table.scan().to_arrow()) == expected
    assert table.get({"id": [4]}).to_arrow().to_pylist() == expected[3:]
    table.compact(effort="full")
    assert by_id(table.scan().to_arrow()) == expected
    table.restore(1)
    assert_same(table, DeltaTable(source, version=1).to_pyarrow_table(engine="datafusion"))


@pytest.mark.parametrize(
    "change",
    [
        lambda table: table.append(rows(9)),
        lambda table: table.delete("id = 1"),
        lambda table: table.rename_column("kg", "weight"),
    ],
)
def test_a_table_that_was_changed_here_takes_no_more(lake, source, change):
    write_deltalake(source, rows(1, 2))
    lake.adopt("t", source)
    change(lake.table("t"))
    write_deltalake(source, rows(3), mode="append")
    for own in (False, True):
        with pytest.raises(ll.AlreadyExistsError, match="changed"):
            lake.adopt("t", source, own=own)
    assert lake.table("t").version() == 2


def test_a_name_is_for_one_source(lake, table, tmp_path):
    for name in "ab":
        write_deltalake(tmp_path / name, rows(1))
    lake.adopt("a", tmp_path / "a")
    for name in ("a", "shipments"):
        with pytest.raises(ll.AlreadyExistsError):
            lake.adopt(name, tmp_path / "b")


def edit_log(source, edit):
    first = source / "_delta_log" / f"{0:020}.json"
    actions = [json.loads(line) for line in first.read_text().splitlines()]
    for action in actions:
        edit(*next(iter(action.items())))
    first.write_text("\n".join(map(json.dumps, actions)))


def inline_vector(*positions):
    """One Roaring container of up to 4,096 positions, in Z85."""
    head = struct.pack("<IQIIIHHI", 1681511377, 1, 0, 12346, 1, 0, len(positions) - 1, 16)
    vector = head + struct.pack(f"<{len(positions)}H", *positions)
    z85 = string.digits + string.ascii_letters + ".-:+=^!/*?&<>()[]{}@%$#"
    words = struct.unpack(f">{len(vector) // 4}I", vector)
    text = "".join(z85[word // 85**place % 85] for word in words for place in (4, 3, 2, 1, 0))
    sizes = {"sizeInBytes": len(vector), "cardinality": len(positions)}
    return {"storageType": "i", "pathOrInlineDv": text, **sizes}


def test_deleted_rows_are_in_no_scan_and_no_change(lake, source):
    write_deltalake(source, rows(*range(6)), configuration={"delta.enableDeletionVectors": "true"})
    vector = inline_vector(1, 4)
    edit_log(source, lambda kind, action: kind == "add" and action.update(deletionVector=vector))
    assert lake.adopt("t", source).rows == 4
    table = lake.table("t")
    assert_same(table, DeltaTable(source).to_pyarrow_table(engine="datafusion"))
    assert ids(table.changes(0)) == ids(table.scan()) == [0, 2, 3, 5]
    assert table.compact(effort="full").rows_dropped == 2


def future(kind, action):
    if kind == "protocol":
        action.update(minReaderVersion=3, readerFeatures=["catalogManaged"])


def variant(kind, action):
    if kind == "metaData":
        action["schemaString"] = action["schemaString"].replace("double", "variant")


def narrower(kind, action):
    if kind == "metaData":
        action["schemaString"] = action["schemaString"].replace("long", "integer")


def elsewhere(kind, action):
    if kind == "add":
        action["path"] = "gone.parquet"


@pytest.mark.parametrize(
    ("edit", "named"),
    [(future, "catalogManaged"), (variant, "variant"), (narrower, "Int64"), (elsewhere, "gone")],
)
def test_what_cannot_be_represented_is_refused_by_name(lake, folder, source, edit, named):
    write_deltalake(source, rows(1))
    edit_log(source, edit)
    with pytest.raises(ll.InvalidInputError, match=named):
        lake.adopt("t", source)
    assert not (folder / "tables").exists()


def test_a_source_that_could_be_misread_is_refused(lake, iceberg, tmp_path):
    theirs = iceberg.create_table("db.t", rows().schema)
    theirs.append(rows(1))
    for _ in range(3):
        write_deltalake(tmp_path / "gap", rows(1), mode="append")
    (tmp_path / "gap" / "_delta_log" / f"{1:020}.json").unlink()
    pq.write_to_dataset(rows(1), tmp_path / "mixed", partition_cols=["depot"])
    pq.write_table(rows(2), tmp_path / "mixed" / "top.parquet")
    for place, named in [
        (theirs.location(), "metadata file"),
        (tmp_path / "gap", "lacks a commit"),
        (tmp_path / "mixed", "different partitions"),
    ]:
        with pytest.raises(ll.InvalidInputError, match=named):
            lake.adopt("t", place)
    assert lake.tables() == []


@pytest.mark.parametrize("own", [False, True])
def test_cleanup_deletes_the_files_only_once_they_are_ours(lake, source, own):
    for id in (1, 2, 3):
        write_deltalake(source, rows(id), mode="append")
    lake.adopt("t", source, retention=0)
    table = lake.table("t")
    table.append(rows(4))
    if own:
        assert lake.adopt("t", source, own=True).owned
        with pytest.raises(ll.AlreadyExistsError, match="belong to"):
            lake.adopt("rival", source, own=True)
    table.overwrite(rows(1), where="id = 1")
    table.append(rows(5))
    time.sleep(1)
    lake.vacuum()
    assert len(parquet_files(source)) == (2 if own else 3)
    assert ids(table.scan()) == [1, 2, 3, 4, 5]
    lake.drop_table("t")
    time.sleep(1)
    assert lake.vacuum().tables_purged == 1
    assert len(parquet_files(source)) == (0 if own else 3)


def test_cleanup_deletes_nothing_in_a_folder_that_names_another_owner(lake, folder, source):
    write_deltalake(source, rows(1))
    lake.adopt("t", source, own=True, retention=0)
    copy = ll.open(shutil.copytree(folder, folder.with_name("copy")))
    copy.drop_table("t")
    time.sleep(1)
    assert copy.vacuum().tables_purged == 1
    assert ids(lake.table("t").scan()) == [1]


def test_cleanup_spares_a_file_that_the_source_lost_and_got_back(lake, source):
    write_deltalake(source, rows(1))
    lake.adopt("t", source, retention=0)
    DeltaTable(source).delete()
    lake.adopt("t", source)
    DeltaTable(source).restore(0)
    lake.adopt("t", source, own=True)
    time.sleep(1)
    assert lake.vacuum().versions_expired == 3
    assert ids(lake.table("t").scan()) == [1]


@pytest.mark.parametrize("is_replaced_first", [False, True])
def test_cleanup_spares_a_file_that_came_back_twice(lake, source, is_replaced_first):
    write_deltalake(source, rows(1))
    first = lake.adopt("t", source, own=True).version
    DeltaTable(source).delete()
    lake.adopt("t", source)
    DeltaTable(source).restore(0)
    lake.adopt("t", source)
    if is_replaced_first:
        lake.sql("create or replace table t as select 'other' as word")
    table = lake.table("t")
    table.restore(first)
    table.configure(retention=0)
    time.sleep(1)
    assert lake.vacuum().versions_expired
    assert ids(table.scan()) == [1]


@pytest.mark.parametrize("reset", ["restore", "replace"])
def test_a_table_owns_its_files_after_a_restore_or_a_replace(lake, source, reset):
    write_deltalake(source, rows(1))
    borrowed = lake.adopt("t", source).version
    lake.adopt("t", source, own=True)
    if reset == "restore":
        lake.table("t").restore(borrowed)
    else:
        lake.sql("create or replace table t as select * from t")
    lake.table("t").configure(retention=0)
    lake.drop_table("t")
    time.sleep(1)
    assert lake.vacuum().tables_purged == 1
    assert not parquet_files(source)


@pytest.mark.parametrize(("first", "second"), [("", "depot=oslo"), ("depot=oslo", "")])
def test_a_folder_and_a_part_of_it_cannot_have_two_owners(lake, source, first, second):
    both = pa.concat_tables([rows(1), rows(2, depot="lyon")])
    pq.write_to_dataset(both, source, partition_cols=["depot"])
    lake.adopt("first", source / first, own=True)
    with pytest.raises(ll.AlreadyExistsError, match="belong to"):
        lake.adopt("second", source / second, own=True)
    assert lake.tables() == ["first"]
    assert len(list(source.rglob("_ledgerline_owner"))) == 1


def test_the_command_adopts_from_a_bucket(shared_cluster, folder, tmp_path):
    uri = f"s3://corvid/{tmp_path.name}"
    options = {"allow_http": "true", "region": "us-east-1", "endpoint": endpoint()}
    write_deltalake(uri, freight(*range(12)), partition_by=["depot"], storage_options=options)
    assert run_json("--lake", folder, "adopt", "t", uri, "--key", "id")["rows"] == 12
    assert_same(ll.open(folder).table("t"), freight(*range(12)))


def test_a_policy_leaves_out_a_source_whose_folder_holds_the_lake(shared_cluster, tmp_path):
    home = f"corvid/{tmp_path.name}"
    lake = ll.open(f"s3://{home}/lake")
    store = fs.S3FileSystem(endpoint_override=endpoint(), region="us-east-1")
    for name, path in [("beside", "old/a.parquet"), ("above", "a.parquet")]:
        pq.write_table(rows(1), f"{home}/{path}", filesystem=store)
        lake.adopt(name, f"s3://{home}/{path}")
    policy = json.dumps(run_json("--lake", lake.uri, "policy", "--read", "beside", "above"))
    assert f"{home}/old/*" in policy
    assert f"{home}/*" not in policy


def endpoint():
    return os.environ["AWS_ENDPOINT_URL"].split(",")[0]


def test_engines_read_adopted_tables_through_the_catalog(catalog, tmp_path):
    uri = f"{catalog.uri}-source"
    options = {"allow_http": "true", "region": "us-east-1", "endpoint": endpoint()}
    options = {"storage_options": options}
    both = pa.concat_tables([rows(1, 2), rows(3, depot="bern"), rows(5, depot=None)])
    write_deltalake(f"{uri}/delta", both, partition_by=["depot"], **options)
    mapping = {"delta.columnMapping.mode": "name"}
    write_deltalake(f"{uri}/mapped", both, configuration=mapping, **options)
    write_deltalake(f"{uri}/floats", both, partition_by=["kg"], **options)
    theirs = SqlCatalog("theirs", uri="sqlite://", warehouse=uri, **{"s3.endpoint": endpoint()})
    theirs.create_namespace("db")
    iceberg = theirs.create_table("db.t", rows().schema)
    iceberg.update_spec().add_identity("depot").commit()
    iceberg.append(rows(1, 2, 3))
    iceberg.update_schema().rename_column("kg", "weight").commit()
    catalog.restart("--allow-imports", uri)
    places = {name: f"{uri}/{name}" for name in ("delta", "mapped")}
    for name, place in (places | {"iceberg": iceberg.metadata_location}).items():
        catalog.lake.adopt(name, place)
        table = catalog.lake.table(name)
        catalog.check(name, table.scan())
        table.delete("id = 2")
        table.rename_column("depot", "hub")
        table.append({"id": [4], "hub": ["lyon"]})
        catalog.check(name, table.scan())
        catalog.check(name, table.scan(where="hub = 'oslo'"), "hub = 'oslo'")

    catalog.lake.adopt("floats", f"{uri}/floats")
    with pytest.raises(RESTError, match="partition values"):
        catalog.load("floats")

    iceberg.append(rows(6).rename_columns(["id", "depot", "weight"]))
    catalog.lake.adopt("again", iceberg.metadata_location)
    catalog.load("again")
    iceberg.update_spec().remove_field("depot").add_identity("id").commit()
    iceberg.append(rows(7).rename_columns(["id", "depot", "weight"]))
    catalog.lake.adopt("again", iceberg.metadata_location)
    for where in ("true", "id = 6"):
        catalog.check("again", catalog.lake.table("again").scan(where=where), where)
