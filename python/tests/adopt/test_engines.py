"""Sources in a bucket, and engines that read adopted tables through the catalog."""

import ledgerline as ll
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import ids, rows, run_json
from deltalake import DeltaTable, write_deltalake
from pyiceberg.exceptions import RESTError

from adopt import assert_same, freight, iceberg_table


def reaching(catalog):
    options = {"allow_http": "true", "region": "us-east-1", "endpoint": catalog.endpoint}
    return {"storage_options": options}


def test_the_command_adopts_from_a_bucket(catalog):
    uri = f"{catalog.uri}-source"
    write_deltalake(uri, freight(*range(12)), partition_by=["depot"], **reaching(catalog))
    assert run_json("--lake", catalog.uri, "adopt", "t", uri, "--key", "id")["rows"] == 12
    assert_same(ll.open(catalog.uri).table("t"), freight(*range(12)))


def test_engines_read_adopted_tables(catalog):
    uri, options = f"{catalog.uri}-source", reaching(catalog)
    both = pa.concat_tables([rows(1, 2), rows(3, depot="bern"), rows(5, depot=None)])
    write_deltalake(f"{uri}/plain", both, **options)
    write_deltalake(f"{uri}/parted", both, partition_by=["depot", "kg"], **options)
    mapping = {"delta.columnMapping.mode": "name"}
    write_deltalake(f"{uri}/mapped", both, configuration=mapping, **options)
    path = f"{uri}/hive".removeprefix("s3://")
    pq.write_to_dataset(both, path, partition_cols=["depot"], filesystem=catalog.store())
    iceberg = iceberg_table(
        uri, rows().schema, **{"s3.endpoint": catalog.endpoint, "s3.region": "us-east-1"}
    )
    iceberg.update_spec().add_identity("depot").commit()
    iceberg.append(both)
    iceberg.update_schema().rename_column("kg", "weight").commit()
    catalog.restart("--allow-imports", uri)
    places = {name: f"{uri}/{name}" for name in ("plain", "parted", "mapped", "hive")}
    for name, place in (places | {"iceberg": iceberg.metadata_location}).items():
        catalog.lake.adopt(name, place, trust_listing=name == "hive")
        table = catalog.lake.table(name)
        catalog.check(name, table.scan())
        paths = [task.file.file_path for task in catalog.load(name).scan().plan_files()]
        assert {path.startswith(uri) for path in paths} == {name not in ("parted", "hive")}, name
        table.delete("id = 2")
        table.rename_column("depot", "hub")
        table.append({"id": [4], "hub": ["lyon"]})
        catalog.check(name, table.scan())
        catalog.check(name, table.scan(where="hub = 'oslo'"), "hub = 'oslo'")

    for id in (1, 3):
        DeltaTable(f"{uri}/parted", **options).delete(f"id = {id}")
        write_deltalake(f"{uri}/parted", rows(id + 10), mode="append", **options)
        catalog.lake.adopt("following", f"{uri}/parted")
        catalog.check("following", catalog.lake.table("following").scan())


def test_the_catalog_notices_a_file_that_was_written_over(catalog):
    uri, numbers = f"{catalog.uri}-source", list(range(100_000))
    options = {"filesystem": catalog.store(), "compression": "none", "use_dictionary": False}
    pq.write_table(pa.table({"id": numbers}), f"{uri[5:]}/a.parquet", **options)
    catalog.lake.adopt("t", uri, trust_listing=True)
    catalog.restart("--allow-imports", uri)
    catalog.load("t")
    numbers[2] = 3
    pq.write_table(pa.table({"id": numbers}), f"{uri[5:]}/a.parquet", **options)
    with pytest.raises(RESTError, match="changed"):
        catalog.load("t")


def overwrite_dynamically(catalog, *ids):
    """As Spark does to a table in which it sees no partitions."""
    catalog.load("t").overwrite(rows(*ids), snapshot_properties={"replace-partitions": "true"})


@pytest.mark.parametrize("name", ["adopted-partitions", "adopted-settings"])
def test_the_catalog_refuses_a_dynamic_overwrite_unless_the_partitions_are_the_sources(
    catalog, name
):
    uri = f"{catalog.uri}-source"
    catalog.restart("--allow-imports", uri)
    write_deltalake(uri, rows(1), **reaching(catalog))
    catalog.lake.adopt("t", uri)
    table = catalog.lake.table("t")
    anew = {"partition_by": ["depot"], "mode": "overwrite", "schema_mode": "overwrite"}
    write_deltalake(uri, rows(2), **anew, **reaching(catalog))
    catalog.lake.adopt("t", uri)
    if name == "adopted-settings":
        # As an older release left it.
        table.configure(properties={"adopted-partitions": None, name: None})
    with pytest.raises(RESTError, match=name):
        overwrite_dynamically(catalog, 3)
    assert ids(table.scan()) == [2]
    table.configure(properties={"adopted-partitions": None, "adopted-settings": "read"})
    overwrite_dynamically(catalog, 3)
    assert ids(table.scan()) == [3]


def test_the_catalog_takes_only_appends_if_the_source_did(catalog):
    uri = f"{catalog.uri}-source"
    catalog.restart("--allow-imports", uri)
    write_deltalake(uri, rows(1), configuration={"delta.appendOnly": "true"}, **reaching(catalog))
    catalog.lake.adopt("t", uri)
    catalog.load("t").append(rows(2, 3))
    for write in lambda it: it.delete("id = 2"), lambda it: it.overwrite(rows(4)):
        with pytest.raises(RESTError, match="appendOnly"):
            write(catalog.load("t"))
    assert ids(catalog.lake.table("t").scan()) == [1, 2, 3]
