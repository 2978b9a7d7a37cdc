"""Lent keys: what the store lets them do, and engines that have no others."""

import base64
import contextlib
import hashlib
import json
import re
import subprocess
import time
import urllib.parse
from collections.abc import Iterator

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, UPLOADING, command, ids, rows, wait_until
from duckdb import Error as DuckDbError
from gateway import gateway, s3_error
from pyarrow.fs import S3FileSystem
from pyiceberg.exceptions import NoSuchTableError

from engines import IS_DUCKDB_1, TOKEN
from engines.users import SIGNING_KEY, Guarded, Json, guarded, on_each_store

__all__ = ["guarded"]


def lent(guarded: Guarded, user: str, name: str = "sales.orders") -> tuple[Json, str]:
    """The keys, and the folder to write to."""
    answer = guarded.load(user, name)
    assert answer.ok, answer.text
    return answer.json()["config"], answer.json()["metadata"]["properties"]["write.data.path"]


def listing(guarded: Guarded, keys: Json | None, folder: str) -> tuple[int, list[str]]:
    bucket, prefix = folder.removeprefix("s3://").split("/", 1)
    query = f"list-type=2&prefix={urllib.parse.quote(prefix, safe='')}"
    status, page = guarded.store(keys, "GET", f"{bucket}?{query}")
    return status, [f"s3://{bucket}/{key}" for key in re.findall("<Key>(.*?)</Key>", page)]


@on_each_store
def test_lent_keys_reach_one_tables_files_and_change_none(guarded: Guarded) -> None:
    lake = guarded.lake
    table = lake.create_table("sales.files", SCHEMA, properties=UPLOADING)
    table.append(rows(1, 2, 3))
    table.delete("id = 2")
    lake.grant("read", tables="sales.files", users="reader")
    lake.grant("manage", whole_lake=True, users=["writer", "other"])
    (reader, shared), (writer, own), (_, others) = (
        lent(guarded, it, "sales.files") for it in ("reader", "writer", "other")
    )
    lent(guarded, "writer", "hr.pay")
    home, data = own.split("/foreign/")[0], table.scan().files()[0]
    # An older lake may list a file of any name under `foreign/`.
    planted = [
        f"{home}/foreign/{it}" for it in ("v1-r0-a/old.parquet", "a-b-c-d-e-deletes.parquet")
    ]
    planted += [f"{others}/upload.parquet", f"{home}/permits/0/00"]
    assert [guarded.store(None, "PUT", it)[0] for it in planted] == [200] * 4
    wait_until(lambda: {data, *planted} <= set(listing(guarded, None, f"{guarded.uri}/")[1]))
    objects = listing(guarded, None, f"{guarded.uri}/")[1]
    assert any("/log/" in it for it in objects) and any("deletes" in it for it in objects)

    for keys in reader, writer:
        for uri in objects:
            is_shown = re.match(f"{home}/(data|iceberg|foreign)/", uri)
            assert guarded.store(keys, "GET", uri)[0] == (200 if is_shown else 403), uri
            assert [guarded.store(keys, it, uri)[0] for it in ("PUT", "DELETE")] == [403, 403], uri
        for uri in f"{home}/log/f/{99:020}", f"{guarded.uri}/lake/inbox/0/9", f"{shared}/new":
            assert guarded.store(keys, "PUT", uri)[0] == 403, uri
        for folder in (
            guarded.uri,
            f"{guarded.uri}/tables",
            home,
            f"{home}/data",
            f"{home}/foreign",
            others,
        ):
            assert listing(guarded, keys, f"{folder}/")[0] == 403
    assert guarded.store(reader, "PUT", f"{own}/new")[0] == 403
    assert [guarded.store(writer, it, f"{own}/new")[0] for it in ("PUT", "DELETE")] == [200, 204]

    names = [it.split("/", 3)[3] for it in (f"{own}/new", data)]
    body = "<Delete>" + "".join(f"<Object><Key>{it}</Key></Object>" for it in names) + "</Delete>"
    digest = base64.b64encode(hashlib.md5(body.encode()).digest()).decode()
    more = ["--data-binary", body, "-H", f"content-md5: {digest}", "-H", "content-type: text/xml"]
    guarded.store(writer, "POST", f"{data.split('/')[2]}?delete=", *more)
    guarded.store(writer, "PUT", f"{own}/../../../{data.removeprefix(home + '/')}")
    guarded.store(writer, "PUT", f"{own}/copy", "-H", f"x-amz-copy-source: {objects[0][4:]}")
    assert guarded.store(None, "GET", f"{own}/copy")[0] == 404
    assert guarded.store(None, "GET", data)[1].startswith("PAR1")


def test_lent_keys_end_and_lend_no_others(guarded: Guarded) -> None:
    guarded.lake.grant("read", whole_lake=True, users="ada")
    answer = guarded.load("ada", "sales.orders").json()
    keys, uri = answer["config"], answer["metadata-location"]
    assert lent(guarded, "ada")[0]["s3.access-key-id"] == keys["s3.access-key-id"]
    token_of_another = lent(guarded, "ada", "hr.pay")[0]["s3.session-token"]
    for token in token_of_another, "e30." + keys["s3.session-token"].split(".")[1], "none":
        assert "InvalidToken" in guarded.store(keys | {"s3.session-token": token}, "GET", uri)[1]
    form = "Action=AssumeRole&RoleArn=a&RoleSessionName=b"
    assert guarded.store(keys, "POST", "", "--data", form)[0] == 403

    guarded.url = guarded.serve("--lend-for", "1s").url
    keys = lent(guarded, "ada")[0]
    guarded.lake.revoke("read", whole_lake=True, users="ada")
    time.sleep(max(0, int(keys["s3.session-token-expires-at-ms"]) / 1000 - time.time()))
    assert "ExpiredToken" in guarded.store(keys, "GET", uri)[1]
    renewal = keys["client.refresh-credentials-endpoint"].removeprefix("v1/")
    for path in renewal, "namespaces/sales/tables/orders/credentials":
        assert guarded.ask("ada", "GET", path).status_code == 404


def test_a_renewal_lends_no_more_than_is_granted_now(guarded: Guarded) -> None:
    guarded.lake.grant(["read", "write"], tables="sales.orders", users="ada")
    keys, own = lent(guarded, "ada")
    renewal = keys["client.refresh-credentials-endpoint"].removeprefix("v1/")

    def writes() -> bool:
        [credential] = guarded.ask("ada", "GET", renewal).json()["storage-credentials"]
        return guarded.store(credential["config"], "PUT", f"{own}/new")[0] == 200

    guarded.lake.rename_table("sales.orders", "sales.renamed")
    assert writes()
    guarded.lake.revoke("write", tables="sales.renamed", users="ada")
    assert not writes()
    guarded.lake.grant("write", tables="sales.renamed", users="ada")
    assert writes()


def test_without_a_token_service_the_catalog_says_so_and_lends_nothing(guarded: Guarded) -> None:
    guarded.lake.grant("read", whole_lake=True, users="ada")
    credentials = "namespaces/sales/tables/orders/credentials"
    assert "s3." not in str(
        guarded.call(TOKEN, "GET", "namespaces/sales/tables/orders").json().get("config")
    )
    server = guarded.serve(lends=False)
    guarded.url = server.url
    assert {"config", "storage-credentials"}.isdisjoint(guarded.load("ada", "sales.orders").json())
    assert "--lend-role" in guarded.ask("ada", "GET", credentials).text
    assert "no keys are lent" in "".join(server.log)

    with gateway("", lambda *_: s3_error(405, "MethodNotAllowed")) as no_service:
        guarded.url = guarded.serve(AWS_ENDPOINT_URL_STS=no_service).url
        for answer in guarded.load("ada", "sales.orders"), guarded.ask("ada", "GET", credentials):
            assert answer.status_code == 406 and "the store lends no keys" in answer.text


@on_each_store
def test_pyiceberg_with_no_key(guarded: Guarded) -> None:
    guarded.lake.grant("write", tables="sales.orders", users="ada")
    guarded.lake.grant("create", namespaces="sales", users="ada")
    catalog = guarded.pyiceberg("ada")
    table = catalog.load_table("sales.orders")
    for id in 3, 4:
        table.append(rows(id).cast(table.schema().as_arrow()))
    table.delete("id = 1")
    assert sorted(table.scan().to_arrow()["id"].to_pylist()) == [2, 3, 4]
    assert ids(guarded.lake.table("sales.orders").scan()) == [2, 3, 4]
    assert "s3.session-token" in catalog.load_credentials("sales.orders", table.location())
    with catalog.create_table_transaction("sales.new", SCHEMA) as staged:
        staged.append(rows(9))
    assert ids(guarded.lake.table("sales.new").scan()) == [9]
    with pytest.raises(NoSuchTableError):
        catalog.load_table("hr.pay")


@on_each_store
def test_duckdb_with_no_key(guarded: Guarded) -> None:
    lake = guarded.lake
    lake.create_table("sales.depots", SCHEMA, properties=UPLOADING).append(rows(2, 3))
    lake.grant("write", tables=["sales.orders", "sales.depots"], users="ada")
    lake.grant("create", namespaces="sales", users="ada")
    db = guarded.duckdb("ada", ", STAGE_CREATE_TABLES false" * IS_DUCKDB_1)
    db.sql("INSERT INTO lake.sales.orders VALUES (3, 'bern', 1)")
    joined = "SELECT id FROM lake.sales.orders JOIN lake.sales.depots USING (id) ORDER BY id"
    assert db.sql(joined).fetchall() == [(2,), (3,)]
    db.sql("UPDATE lake.sales.orders SET kg = 0 WHERE id = 1")
    db.sql("DELETE FROM lake.sales.depots WHERE id = 2")
    db.sql("CREATE TABLE lake.sales.light AS FROM lake.sales.orders WHERE kg < 5")
    assert [ids(lake.table(f"sales.{it}").scan()) for it in ("depots", "light")] == [[3], [1, 3]]
    assert {it[2] for it in db.sql("SHOW ALL TABLES").fetchall()} == {"depots", "light", "orders"}
    with pytest.raises(DuckDbError, match="does not exist"):
        db.sql("FROM lake.hr.pay")
    assert lake.table("sales.orders").history()[0].user == "ada"


@on_each_store
@pytest.mark.parametrize("folder", ["", "d{}/"])
def test_keys_reach_an_adopted_tables_own_files_and_no_neighbour(
    guarded: Guarded, folder: str
) -> None:
    lake, root = guarded.lake, guarded.root
    own = [f"{root}/old/{folder.format(n % 3)}{n}.parquet" for n in range(40)]
    alone, neighbour = f"{root}/older/a.parquet", f"{root}/older/b.parquet"
    within = [f"{root}/old/{it}.parquet" for it in ("_private/a", "later/a", "_a", "d1/later/a")]
    with guarded.as_owner():
        store = S3FileSystem(endpoint_override=guarded.endpoint, region="us-east-1")
        for n, uri in enumerate([*own, alone, neighbour]):
            pq.write_table(rows(n + 1), uri.removeprefix("s3://"), filesystem=store)
        wait_until(lambda: len(listing(guarded, None, f"{root}/old")[1]) == 42)
        lake.adopt("sales.adopted", f"{root}/old", trust_listing=True)
        lake.import_files("sales.one", [alone])
        if not folder:
            lake.import_files("sales.many", f"{root}/old", trust_listing=True)
    assert [guarded.store(None, "PUT", it)[0] for it in within] == [200] * 4
    lake.grant("write", namespaces="sales", users="ada")
    assert "--lend-folders" in guarded.load("ada", "sales.adopted").text
    guarded.url = guarded.serve("--lend-folders", f"{root}/old").url

    for name, readable in ("sales.adopted", own[0]), ("sales.one", alone):
        keys, _ = lent(guarded, "ada", name)
        renewal = guarded.ask("ada", "GET", keys["client.refresh-credentials-endpoint"][3:]).json()
        for each in keys, renewal["storage-credentials"][0]["config"]:
            for uri in own[0], alone, neighbour, *within:
                assert (guarded.store(each, "GET", uri)[0] == 200) == (uri == readable)
                assert guarded.store(each, "PUT", uri.replace(".", "-deletes."))[0] == 403
    assert folder or "adopt that folder" in guarded.load("ada", "sales.many").text

    db = guarded.duckdb("ada")
    assert db.sql("SELECT sum(id) FROM lake.sales.adopted").fetchall() == [(820,)]
    assert len(guarded.pyiceberg("ada").load_table("sales.one").scan().to_arrow()) == 1
    with pytest.raises(DuckDbError, match="copy-on-write"):
        db.sql("DELETE FROM lake.sales.adopted WHERE id = 1")


def test_no_name_that_a_writer_can_put_stops_or_misleads_cleanup(guarded: Guarded) -> None:
    lake = guarded.lake
    lake.create_table("sales.brief", SCHEMA, retention=1, grace=1)
    lake.grant("write", tables="sales.brief", users="eve")
    keys, own = lent(guarded, "eve", "sales.brief")
    others = lake.table("hr.pay").scan().files()[0].split("/tables/")[1]
    names = [f"../../../../{others}", "a//b", "./a", "a%01b", "plain"]
    assert [guarded.store(keys, "PUT", f"{own}/{it}")[0] for it in names] == [200] * len(names)
    wait_until(lambda: len(listing(guarded, None, f"{own}/")[1]) == len(names))
    lake.drop_table("sales.brief")

    def is_purged() -> bool:
        lake.vacuum(full=True)
        return guarded.store(None, "GET", f"{own}/plain")[0] == 404

    wait_until(is_purged)
    assert guarded.store(None, "GET", f"{guarded.uri}/tables/{others}")[1].startswith("PAR1")
    lake.verify()


def put_files(guarded: Guarded, uris: list[str]) -> None:
    with guarded.as_owner():
        store = S3FileSystem(endpoint_override=guarded.endpoint, region="us-east-1")
        for uri in uris:
            pq.write_table(rows(1), uri.removeprefix("s3://"), filesystem=store)


def test_keys_name_each_imported_file_and_none_outside_the_allowed_places(guarded: Guarded) -> None:
    old = f"{guarded.root}/old"
    own = [f"{old}/{land}/{n}.parquet" for land in ("eu", "us") for n in range(3)]
    put_files(guarded, own)
    wait_until(lambda: len(guarded.keys_within(old)) == len(own))
    with guarded.as_owner():
        guarded.lake.adopt("sales.old", old, trust_listing=True)
    guarded.lake.grant("read", tables="sales.old", users="ada")
    keys, _ = lent(guarded, "ada", "sales.old")
    later = [f"{old}/eu/9.parquet", f"{old}/hr/0.parquet"]
    put_files(guarded, later)
    assert [guarded.store(keys, "GET", it)[0] for it in own + later] == [200] * 6 + [403] * 2

    by_id = keys["client.refresh-credentials-endpoint"].removeprefix("v1/")
    for flags in [f"{old}/eu"], [f"{old}/eu,{old}/us", "--lend-folders", old]:
        guarded.url = guarded.serve("--allow-imports", *flags).url
        for path in by_id, "namespaces/sales/tables/old/credentials":
            assert "may not read imported files" in guarded.ask("ada", "GET", path).text


def test_a_throttled_token_service_leaves_no_saved_change_in_doubt(guarded: Guarded) -> None:
    guarded.lake.grant("manage", whole_lake=True, users="ada")
    table, refusals = guarded.pyiceberg("ada").load_table("sales.orders"), [0]

    def throttle(_: str, __: str, forward):
        refusals[0] -= 1
        return s3_error(400, "Throttling") if refusals[0] >= 0 else forward()

    with gateway(guarded.endpoint, throttle) as service:
        guarded.url = guarded.serve(AWS_ENDPOINT_URL_STS=service).url
        table.catalog, refusals[0] = guarded.pyiceberg("ada"), 1000
        table.append(rows(3).cast(table.schema().as_arrow()))
        table.catalog.create_table("sales.new", SCHEMA)
        assert guarded.load("ada", "sales.new").status_code == 503
        refusals[0] = 2
        assert guarded.load("ada", "sales.new").ok


@contextlib.contextmanager
def amazons_rules(guarded: Guarded) -> Iterator[tuple[str, list[Json]]]:
    """A token service with Amazon's limits, and the policies that it has taken."""
    policies = []

    def judge(_: str, __: str, forward):
        form = dict(urllib.parse.parse_qsl(forward.body.decode()))
        if max(form["Policy"]) > "\xff" or not 900 <= int(form["DurationSeconds"]) <= 3600:
            return s3_error(400, "ValidationError")
        policies.append(json.loads(form["Policy"]))
        return forward()

    with gateway(guarded.endpoint, judge) as service:
        yield service, policies


def test_a_policy_has_kms_through_s3_and_only_letters_that_amazon_takes(guarded: Guarded) -> None:
    put_files(guarded, [uri := f"{guarded.root}/łódź/a.parquet"])
    with guarded.as_owner():
        guarded.lake.import_files("sales.old", [uri])
    guarded.lake.grant("read", whole_lake=True, users="ada")
    guarded.lake.grant("write", whole_lake=True, users="bob")
    guarded.role = "arn:aws:iam::123456789012:role/analysts"
    with amazons_rules(guarded) as (service, policies):
        guarded.url = guarded.serve(AWS_ENDPOINT_URL_STS=service).url
        for user, actions in ("ada", []), ("bob", ["kms:GenerateDataKey"]):
            keys, _ = lent(guarded, user, "sales.old")
            assert guarded.store(keys, "GET", urllib.parse.quote(uri, safe=":/"))[0] == 200
            assert policies[-1]["Statement"][-1] == {
                "Effect": "Allow",
                "Action": ["kms:Decrypt", *actions],
                "Resource": ["*"],
                "Condition": {"StringLike": {"kms:ViaService": "s3.*"}},
            }


def test_an_address_that_is_too_long_for_a_policy_is_named_as_the_cause(guarded: Guarded) -> None:
    with guarded.as_owner():
        guarded.lake.backup(uri := f"{guarded.root}/{'long' * 50}")
        with ll.open(uri) as lake:
            lake.grant("write", whole_lake=True, users="ada")
    guarded.url = guarded.serve(uri=uri).url
    assert "address is too long" in guarded.load("ada", "hr.pay").text


@pytest.mark.parametrize("span", ["5m", "2h"])
def test_a_span_that_the_token_service_refuses_stops_the_start(guarded: Guarded, span: str) -> None:
    flags = ["--lend-role", guarded.role, "--lend-for", span, "--listen", "127.0.0.1:0"]
    with (
        amazons_rules(guarded) as (service, _),
        guarded.as_owner(AWS_ENDPOINT_URL_STS=service, LEDGERLINE_SIGNING_KEY=SIGNING_KEY),
    ):
        line = [command(), "--lake", guarded.uri, "iceberg", *flags]
        ended = subprocess.run(line, capture_output=True, text=True, timeout=60)
    assert ended.returncode != 0 and "--lend-for" in ended.stderr


def test_engines_reach_a_bucket_that_the_catalogs_endpoint_names(guarded: Guarded) -> None:
    guarded.lake.grant("read", whole_lake=True, users="ada")
    endpoint = f"{guarded.endpoint}/corvid"
    server = guarded.serve(AWS_ENDPOINT_URL=endpoint, AWS_VIRTUAL_HOSTED_STYLE_REQUEST="true")
    guarded.url = server.url
    assert ids(guarded.pyiceberg("ada").load_table("sales.orders").scan()) == [1, 2]


def test_no_name_that_a_writer_can_put_keeps_an_erased_row(guarded: Guarded) -> None:
    table = guarded.lake.create_table("sales.brief", SCHEMA, retention=0, grace=1)
    table.append(rows(1, 2))
    [copy] = table.scan().files()
    guarded.lake.grant("write", tables="sales.brief", users="eve")
    keys, _ = lent(guarded, "eve", "sales.brief")
    names = f"{copy.split('/shown/')[0]}/shown/%2B999999-[1-1000]-a-b-c-deletes.parquet"
    assert guarded.store(keys, "PUT", names)[0] == 200
    table.delete("id = 2")
    table.compact(effort="full")
    wait_until(
        lambda: (guarded.lake.vacuum(full=True), guarded.store(None, "GET", copy))[1][0] == 404
    )
