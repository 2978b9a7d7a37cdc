"""Nothing is taken from an answer that is not the bucket's own, or from the lack of one."""

import io
import os
import pickle
import threading
import time
from datetime import timedelta

import ledgerline as ll
import pyarrow.parquet as pq
import pytest
from conftest import SCHEMA, UPLOADING, ids, rows
from gateway import gateway, s3_error
from pyarrow import fs

PAGE = 200, [("Content-Type", "text/html"), ("ETag", '"5f3c-264"')], b"<html>Back soon</html>"


@pytest.fixture
def uri(shared_cluster, tmp_path):
    return f"s3://corvid/{tmp_path.name}"


def behind(hook):
    return gateway(os.environ["AWS_ENDPOINT_URL"].split(",")[0], hook)


def upload(uri, body):
    store = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"].split(",")[0])
    with store.open_output_stream(uri.removeprefix("s3://")) as file:
        file.write(body)


def parquet(*numbers):
    pq.write_table(rows(*numbers), file := io.BytesIO())
    return file.getvalue()


@pytest.mark.parametrize("reply", [(404, [], b""), PAGE], ids=["empty", "page"])
def test_a_gateway_with_no_route_is_not_the_end_of_the_log(uri, reply):
    ll.open(uri).create_table("t", SCHEMA).append(rows(1))
    with behind(lambda *_: reply) as url, pytest.raises(ll.UnavailableError):
        ll.open(uri, {"endpoint": url}, timeout=1).tables()


def test_a_put_that_is_redirected_to_a_page_is_sent_again(uri):
    redirected = threading.Event()

    def hook(method, path, forward):
        if method == "PUT" and "/tables/" in path and "/data/" in path and not redirected.is_set():
            redirected.set()
            return 303, [("Location", "/sorry.html")], b""
        return PAGE if path == "/sorry.html" else forward()

    with behind(hook) as url, ll.open(uri, {"endpoint": url}, hedge=False) as lake:
        lake.create_table("t", SCHEMA, properties=UPLOADING).append(rows(1))
    assert redirected.is_set() and ids(ll.open(uri).table("t").scan()) == [1]


def test_a_reply_that_is_no_listing_does_not_end_an_import(uri):
    for number in range(3):
        upload(f"{uri}/export/{number}.parquet", parquet(number))
    faults = [PAGE, s3_error(200, "InternalError")]

    def hook(_, path, forward):
        return faults.pop() if faults and path.endswith("/export/") else forward()

    with behind(hook) as url, ll.open(uri, {"endpoint": url}, allow_imports=[uri]) as lake:
        lake.import_files("t", f"{uri}/export", trust_listing=True)
        assert not faults and ids(lake.table("t").scan()) == [0, 1, 2]


def test_an_import_that_may_not_look_above_its_folder_is_refused(uri):
    for folder in "theirs/data", "lake/incoming":
        upload(f"{uri}/{folder}/a.parquet", parquet(1))

    def hook(_, path, forward):
        is_allowed = any(f"/{folder}/" in path for folder in ("lake", "theirs/data"))
        return forward() if is_allowed or "list-type" not in path else s3_error(403, "AccessDenied")

    with (
        behind(hook) as url,
        ll.open(f"{uri}/lake", {"endpoint": url}, allow_imports=[uri]) as lake,
    ):
        with pytest.raises(ll.InvalidInputError, match="may belong to another table"):
            lake.import_files("t", f"{uri}/theirs/data", trust_listing=True)
        assert lake.import_files("t", f"{uri}/lake/incoming", trust_listing=True).rows == 1


def test_an_import_sees_a_tables_log_through_a_link(lake, tmp_path):
    for folder in "theirs/part", "log", "plain":
        (tmp_path / folder).mkdir(parents=True)
        (tmp_path / folder / "0").write_bytes(parquet(1))
    (tmp_path / "theirs/_delta_log").symlink_to(tmp_path / "log")
    (tmp_path / "metadata").write_text("A file of this name is no table's.")
    lake = ll.open(lake.uri, allow_imports=[tmp_path])
    with pytest.raises(ll.InvalidInputError, match="Delta Lake"):
        lake.import_files("t", tmp_path / "theirs/part")
    assert lake.import_files("t", tmp_path / "plain").rows == 1


def test_a_writer_waits_for_its_volume(tmp_path):
    point, volume = tmp_path / "mnt", tmp_path / "volume"
    table = ll.open(point / "lake").create_table("t", SCHEMA)
    table.append(rows(1))
    point.rename(volume)
    point.mkdir()
    sent = pickle.loads(pickle.dumps(table))
    for call in sent.version, lambda: sent.append(rows(2)):
        with pytest.raises(ll.NotFoundError, match="no lake"):
            call()
    for call in table.version, table.vacuum, lambda: table.append(rows(2)):
        with pytest.raises(ll.UnavailableError, match="unmounted"):
            call()
    assert not list(point.iterdir())
    volume.rename(point)
    assert table.version() == sent.version() == 1


def test_a_new_handle_begins_no_lake_in_an_empty_mount_point(tmp_path, monkeypatch):
    monkeypatch.delenv("LEDGERLINE_CREATE")
    point = tmp_path / "mnt"
    with ll.open(point / "lake", create=True) as lake:
        lake.create_table("t", SCHEMA)
    point.rename(tmp_path / "volume")
    point.mkdir()
    with pytest.raises(ll.NotFoundError):
        ll.open(point / "lake").create_table("t", SCHEMA)
    assert not list(point.iterdir())


def test_an_outage_does_not_make_damage_of_a_late_transaction_s_swept_file(uri):
    table = ll.open(uri).create_table("t", SCHEMA, properties=UPLOADING, grace=1)
    uploads, outages, timeout = [], [], 6

    def hook(method, path, forward):
        # The outage begins as the file is missed, and outlasts one read of the log but not two.
        if outages and time.monotonic() < outages[0] + 1.5 * timeout and "/data/" not in path:
            return s3_error(503, "ServiceUnavailable")
        reply = forward()
        if "/data/" in path and method == "PUT":
            uploads.append(path.removeprefix("/"))
        elif "/data/" in path and reply[0] == 404:
            outages.append(time.monotonic())
        return reply

    store = fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"].split(",")[0])
    with behind(hook) as url:
        late = ll.open(uri, {"endpoint": url}, timeout=timeout).transaction().table("t")
        late.append(rows(1))
        deadline = time.monotonic() + 120
        while store.get_file_info(uploads[0]).is_file and time.monotonic() < deadline:
            time.sleep(0.5)
            table.vacuum(full=True)
        with pytest.raises((ll.UnavailableError, ll.ExpiredError)):
            late.scan().to_arrow()
        time.sleep(max(0, outages[0] + 1.5 * timeout - time.monotonic()))
        with pytest.raises(ll.ExpiredError, match="grace"):
            late.scan().to_arrow()


def test_a_first_table_needs_no_right_to_delete(uri):
    def hook(method, path, forward):
        return (
            s3_error(403, "AccessDenied") if method == "DELETE" or "?delete" in path else forward()
        )

    with behind(hook) as url, ll.open(uri, {"endpoint": url}) as lake:
        assert lake.create_table("t", SCHEMA).append(rows(1)).version == 1


def test_neither_a_first_table_nor_unpin_waits_for_deletes_that_keep_failing(uri):
    deletes = []

    def hook(method, path, forward):
        if "?delete" not in path:
            return forward()
        deletes.append(path)
        return s3_error(503, "SlowDown")

    with behind(hook) as url, ll.open(uri, {"endpoint": url}) as lake:
        lake.create_table("t", SCHEMA)
        lake.snapshot().pin("audit", ttl=86400)
        lake.unpin("audit")
    with pytest.raises(ll.NotFoundError):
        ll.open(uri).snapshot(pin="audit")
    assert 0 < len(deletes) < 40


def test_a_table_that_is_kept_for_ever_has_settings(lake):
    table = lake.create_table("t", SCHEMA, retention=timedelta.max)
    assert table.settings().retention == timedelta.max
