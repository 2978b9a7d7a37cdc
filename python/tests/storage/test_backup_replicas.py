"""A replica with its original's name and dates takes nothing from that one's backup."""

import os
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import SCHEMA, endpoint, ids, rows, run_json
from gateway import gateway, s3_error
from pyarrow.fs import S3FileSystem

Options = dict[str, str]
DATE = "Sun, 01 Jan 2023 00:00:00 GMT"


def dated(_: str, path: str, forward: Callable) -> tuple:
    """Gives every lake's first object one date."""
    status, headers, body = forward()
    if path.endswith("lake/marker"):
        headers = [it for it in headers if it[0].lower() != "last-modified"]
        headers.append(("Last-Modified", DATE))
    return status, headers, body


@pytest.fixture(scope="module")
def second_store(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Options]:
    place = ["--dir", tmp_path_factory.mktemp("second") / "cluster"]
    up = run_json("cluster", "up", *place, "--nodes", 3, "--store-only")
    keys = {name: up[name] for name in ("access_key_id", "secret_access_key")}
    yield keys | {"endpoint": up["endpoint"].split(",")[0]}
    run_json("cluster", "down", *place)


def files(url: str, key: str, secret: str) -> S3FileSystem:
    return S3FileSystem(
        access_key=key, secret_key=secret, endpoint_override=url, region="us-east-1"
    )


class Pair:
    """A lake with a backup, and a replica in another store."""

    def __init__(self, uri: str, proxy: Callable, replica: Options, vault: Path) -> None:
        self.uri, self.replica, self.vault, self.written = uri, replica, vault, set()
        self.original, self.hook = proxy(self.note), dated
        with ll.open(uri, self.original) as lake:
            table = lake.create_table("shipments", SCHEMA, key=["id"])
            table.append(rows(1))
            lake.snapshot().pin("first")
            table.append(rows(2))
            lake.create_table("brief", SCHEMA, retention=0).append(rows(7))
            lake.table("brief").overwrite(rows(8))
        self.back_up(self.original)

    def note(self, method: str, path: str, forward: Callable) -> tuple:
        reply = self.hook(method, path, forward)
        if method == "PUT" and reply[0] == 200:
            self.written.add(path.removeprefix("/"))
        return reply

    def replicate(self, store: Options) -> None:
        own = files(
            endpoint(), os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
        )
        other = files(store["endpoint"], store["access_key_id"], store["secret_access_key"])
        for key in filter(lambda it: own.get_file_info(it).is_file, list(self.written)):
            with other.open_output_stream(key) as stream:
                stream.write(own.open_input_stream(key).read())

    def back_up(self, options: Options, **flags: bool) -> None:
        with ll.open(self.uri, options) as lake:
            lake.backup(self.vault, storage_options={}, **flags)

    def change(self, options: Options, change: Callable[[ll.Lake], object]) -> None:
        with ll.open(self.uri, options) as lake:
            change(lake)

    def held(self) -> list[list[int]]:
        lake = ll.open(self.vault)
        views = lake.table("shipments"), lake.snapshot(pin="first").table("shipments")
        return [ids(it.scan()) for it in (*views, lake.table("brief").at(version=1))]


@pytest.fixture
def pair(uri: str, proxy: Callable, second_store: Options, tmp_path: Path) -> Iterator[Pair]:
    with gateway(second_store["endpoint"], dated) as url:
        pair = Pair(uri, proxy, second_store | {"endpoint": url}, tmp_path / "vault")
        pair.replicate(second_store)
        yield pair


def delete(lake: ll.Lake) -> None:
    lake.table("shipments").delete("id = 1")


def append(lake: ll.Lake) -> None:
    lake.table("shipments").append(rows(3))


def expire(lake: ll.Lake) -> None:
    table = lake.table("brief")
    with pytest.raises(ll.ExpiredError):
        for _ in range(1000):
            table.append(rows(9))
            table.vacuum()
            ids(lake.table("brief").scan(version=1))


LOSSES = {
    "delete": delete,
    "upsert": lambda lake: lake.table("shipments").upsert(rows(1, depot="rome")),
    "drop of a column": lambda lake: lake.table("shipments").drop_column("kg"),
    "retention": lambda lake: lake.table("shipments").configure(retention=0),
    "drop": lambda lake: lake.drop_table("shipments"),
    "unpin": lambda lake: lake.unpin("first"),
    "expiry": expire,
}


@pytest.mark.parametrize("loss", LOSSES)
def test_a_replica_takes_nothing_and_the_original_goes_on(pair: Pair, loss: str) -> None:
    pair.change(pair.replica, LOSSES[loss])
    for _ in range(2):
        with pytest.raises(ll.UnavailableError, match=r"may be a replica.*--moved"):
            pair.back_up(pair.replica)
    assert pair.held() == [[1, 2], [1], [7]]
    pair.change(pair.original, append)
    pair.back_up(pair.original)
    assert pair.held() == [[1, 2, 3], [1], [7]]
    ll.open(pair.vault).verify()


def test_a_replica_s_own_appends_cost_no_row_and_its_original_is_told(pair: Pair) -> None:
    pair.change(pair.replica, append)
    pair.back_up(pair.replica)
    with pytest.raises(ll.InvalidInputError, match="new place"):
        pair.back_up(pair.original)
    pair.change(pair.replica, delete)
    with pytest.raises(ll.UnavailableError, match="may be a replica"):
        pair.back_up(pair.replica)
    assert pair.held() == [[1, 2, 3], [1], [7]]


def test_a_replica_does_not_replace_what_its_original_has_staged(pair: Pair) -> None:
    def interrupt(method: str, path: str, forward: Callable) -> tuple:
        # A copier reads this last, just before it saves its round.
        keys = list(pair.vault.glob("backup/staged/tables/*/log/*/*"))
        if path.endswith("lake/endpoints") and keys and not outcomes:
            staged = {it: it.read_bytes() for it in keys}
            try:
                outcomes.append(pair.back_up(pair.replica))
            except ll.InvalidInputError:
                outcomes.append(all(it.read_bytes() == was for it, was in staged.items()))
        return dated(method, path, forward)

    outcomes: list[bool | None] = []
    pair.change(pair.replica, lambda lake: lake.table("shipments").append(rows(4)))
    pair.change(pair.original, append)
    pair.hook = interrupt
    pair.back_up(pair.original)
    assert outcomes == [True]
    assert pair.held() == [[1, 2, 3], [1], [7]]


def test_an_original_does_not_replace_what_a_replica_is_about_to_save(pair: Pair) -> None:
    def is_about_to_save(path: str, others: list[bytes]) -> bool:
        return path.endswith("lake/endpoints") and staged() != others

    def staged() -> list[bytes]:
        return sorted(it.read_bytes() for it in pair.vault.glob("backup/staged/tables/*/log/*/*"))

    def fail(method: str, path: str, forward: Callable) -> tuple:
        if is_about_to_save(path, replicas):
            return s3_error(403, "AccessDenied")
        return dated(method, path, forward)

    def interrupt(_: str, path: str, forward: Callable) -> tuple:
        with one_at_a_time:  # A hedged request must wait too.
            if not replicas and is_about_to_save(path, []):
                replicas.extend(staged())
                try:
                    pair.back_up(pair.original)
                except ll.InvalidInputError:
                    have_both_staged.append(staged() != replicas)
        return forward()

    one_at_a_time = threading.Lock()
    replicas: list[bytes] = []
    have_both_staged: list[bool] = []
    pair.change(pair.replica, lambda lake: lake.table("shipments").append(rows(4)))
    pair.change(pair.original, append)
    pair.hook = fail
    with gateway(pair.replica["endpoint"], interrupt) as url:
        pair.back_up(pair.replica | {"endpoint": url})
    assert have_both_staged == [True]
    assert pair.held() == [[1, 2, 4], [1], [7]]
    ll.open(pair.vault).verify()


def test_rounds_of_a_replica_that_keeps_up_prove_nothing(pair: Pair, second_store: Options) -> None:
    pair.back_up(pair.replica)
    pair.change(pair.original, append)
    pair.back_up(pair.original)
    pair.replicate(second_store)
    pair.back_up(pair.replica)
    pair.change(pair.replica, delete)
    with pytest.raises(ll.UnavailableError, match="may be a replica"):
        pair.back_up(pair.replica)
    assert pair.held()[0] == [1, 2, 3]
    pair.back_up(pair.replica, moved=True)
    assert pair.held()[0] == [2, 3]


def test_a_proxy_adds_at_once_and_takes_once_the_other_copier_has_seen_it(
    pair: Pair, proxy: Callable
) -> None:
    other = proxy(dated)
    pair.change(other, append)
    pair.back_up(other)
    assert pair.held()[0] == [1, 2, 3]
    pair.back_up(pair.original)
    for id, way in (1, other), (2, pair.original), (3, other):
        pair.change(way, lambda lake, id=id: lake.table("shipments").delete(f"id = {id}"))
        pair.back_up(way)
        assert pair.held()[0] == list(range(id + 1, 4))


def test_a_proxy_that_only_reads_is_named_once_and_shuts_out_no_other(
    pair: Pair, proxy: Callable
) -> None:
    def reads(method: str, path: str, forward: Callable) -> tuple:
        is_read = method in ("GET", "HEAD")
        return dated(method, path, forward) if is_read else s3_error(403, "AccessDenied")

    other = proxy(reads)
    pair.back_up(other, moved=True)
    for id, way in (1, pair.original), (2, other):
        pair.change(pair.original, lambda lake, id=id: lake.table("shipments").delete(f"id = {id}"))
        pair.back_up(way)
        assert pair.held()[0] == list(range(id + 1, 3))
