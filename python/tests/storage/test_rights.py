"""Rights through a relay, as real stores judge them. `make test-buckets` runs these."""

import base64
import hmac
import json
import os
import re
import secrets
import subprocess
import time
import urllib.parse
from collections.abc import Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass

import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, Server, ids, rows

GET, PUT = ["s3:GetObject"], ["s3:PutObject"]
Statement = dict[str, object]


def denied() -> AbstractContextManager[object]:
    return pytest.raises(ll.InvalidInputError, match="the bucket refused")


def own_permits(relay: Server) -> int:
    """How often a writer has had to put a permit itself."""
    page = requests.get(f"{relay.url}/metrics").text
    return int(re.findall(r"(?m)^ledgerline_relay_own_permits_total (\d+)", page)[0])


def request(method: str, path: str, body: bytes = b"", user: str | None = None) -> bytes:
    """To the bucket, as a user or else as its owner."""
    owner = "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format_map(os.environ)
    url = "{AWS_ENDPOINT_URL}/{LEDGERLINE_TEST_BUCKET}".format_map(os.environ) + path
    curl = ["curl", "-fsS", "-X", method, "--aws-sigv4", "aws:amz:us-east-1:s3", url]
    curl += ["--user", f"{user}:{user * 2}" if user else owner]
    curl += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    curl += ["--data-binary", "@-"] if method == "PUT" else []
    return subprocess.run(curl, input=body, check=True, capture_output=True).stdout


def allow(actions: list[str], *keys: str, effect: str = "Allow") -> Statement:
    bucket = f"arn:aws:s3:::{os.environ['LEDGERLINE_TEST_BUCKET']}"
    resources = [f"{bucket}/{key}" if key else bucket for key in keys]
    return {"Effect": effect, "Action": actions, "Resource": resources}


def deny(actions: list[str], *keys: str) -> Statement:
    return allow(actions, *keys, effect="Deny")


@dataclass
class Guarded:
    """A lake on Ceph with a relay, the tables `open` and `shut`, and a user with no rights."""

    root: str
    lake: ll.Lake
    relay: Server
    user: str

    def folder(self, name: str) -> str:
        return re.findall(f"{self.root}/tables/\\w+", self.lake.table(name).scan().files()[0])[0]

    def logs(self) -> list[str]:
        """A pattern for each log's segments. One for all, with two stars, matches none on Ceph."""
        listing = request("GET", f"?prefix={self.root}").decode()
        return [f"{it}*" for it in set(re.findall("<Key>([^<]*/log/)", listing))]

    def give(self, *statements: Statement) -> None:
        """Replaces the user's rights. It may always list, to be told of missing keys."""
        principal = {"Principal": {"AWS": [f"arn:aws:iam:::user/{self.user}"]}}
        all_ = [it | principal for it in (allow(["s3:ListBucket"], ""), *statements)]
        # An object belongs to whoever put it, and the relay must read the user's.
        owner = {"Principal": {"AWS": ["arn:aws:iam:::user/test"]}}
        all_.append(allow(GET, f"{self.root}/*") | owner)
        policy = json.dumps({"Version": "2012-10-17", "Statement": all_})
        request("PUT", "?policy=", policy.encode())

    def open(self, **options: str) -> ll.Lake:
        key = {"aws_access_key_id": self.user, "aws_secret_access_key": self.user * 2}
        return ll.open(self.lake.uri, via="relay", storage_options=key | options, timeout=20)


def new_user(*flags: str) -> str:
    """Its key's id, which is half of its secret."""
    user = secrets.token_hex(8)
    names = ["--uid", user, "--display-name", user, "--access-key", user, "--secret", user * 2]
    create = ["radosgw-admin", "user", "create", *names, *flags]
    subprocess.run(create, check=True, capture_output=True)
    return user


@pytest.fixture
def guarded(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Guarded]:
    """Its relay serves readers, unless the test's parameter says otherwise."""
    if getattr(request, "param", True):
        monkeypatch.setenv("LEDGERLINE_TRUST_READ_VOUCHERS", "1")
    root, user = secrets.token_hex(8), new_user()
    uri = f"s3://{os.environ['LEDGERLINE_TEST_BUCKET']}/{root}"
    with ll.open(uri) as lake:
        for name in "open", "shut":
            lake.create_table(name, SCHEMA).append(rows(1))
    with Server("--lake", uri, "relay", "--listen", "127.0.0.1:0") as relay:
        relay.wait_until_healthy()
        yield Guarded(root, ll.open(uri), relay, user)


@pytest.mark.ceph
def test_a_policy_that_denies_one_table_holds_through_a_relay(guarded: Guarded) -> None:
    shut, logs = guarded.folder("shut"), guarded.logs()
    # With no segment within its reach, whatever it does is done by the relay.
    guarded.give(allow(GET + PUT, f"{guarded.root}/*"), deny(GET + PUT, f"{shut}/*", *logs))
    lake = guarded.open()
    assert lake.table("open").append(rows(2)).version == 2
    assert lake.table("open").scan().count() == 2
    assert own_permits(guarded.relay) == 0
    with denied():
        lake.table("shut").scan().count()


@pytest.mark.ceph
@pytest.mark.parametrize("guarded", [False], indirect=True)
def test_where_there_may_be_tenants_a_relay_takes_commits_and_serves_no_reader(
    guarded: Guarded,
) -> None:
    everything, logs = allow(GET + PUT, f"{guarded.root}/*"), guarded.logs()
    guarded.give(everything, deny(PUT, *logs))
    assert guarded.open().table("open").append(rows(2)).version == 2
    assert (ids(guarded.open().table("open").scan()), own_permits(guarded.relay)) == ([1, 2], 0)
    guarded.give(everything, deny(GET, *logs))
    with denied():
        guarded.open().table("open").scan().count()


@pytest.mark.ceph
def test_a_right_to_read_a_table_is_no_right_to_write_it(guarded: Guarded) -> None:
    writable = f"{guarded.folder('open')}/*", f"{guarded.root}/lake/*"
    guarded.give(allow(GET, f"{guarded.root}/*"), allow(PUT, *writable))
    lake = guarded.open()
    assert ids(lake.table("shut").scan()) == [1]
    with denied():
        lake.table("shut").append(rows(2))
    with denied(), lake.transaction() as tx:
        for name in "open", "shut":
            tx.table(name).append(rows(3))
    lake.table("open").append(rows(4))
    assert [ids(guarded.lake.table(it).scan()) for it in ("open", "shut")] == [[1, 4], [1]]


@pytest.mark.ceph
def test_large_rows_are_staged_only_at_tables_that_their_writer_may_write(guarded: Guarded) -> None:
    names = [f"t{it}" for it in range(6)]
    for name in names:
        guarded.lake.create_table(name, SCHEMA)
    shut, logs = guarded.folder("shut"), guarded.logs()
    guarded.give(allow(GET + PUT, f"{guarded.root}/*"), deny(PUT, f"{shut}/*", *logs))

    def write(lake: ll.Lake, *tables: str) -> None:
        with lake.transaction() as tx:
            for name in tables:
                tx.table(name).append(rows(*(secrets.randbits(50) for _ in range(4000))))

    with Server("--lake", guarded.lake.uri, "relay", "--listen", "127.0.0.1:0") as second:
        second.wait_until_healthy()
        lake = guarded.open()
        write(lake, *names)
        with denied():
            write(lake, *names, "shut")
    counts = [guarded.lake.table(it).scan().count() for it in (*names, "shut")]
    assert counts == [4000] * 6 + [1]


@pytest.mark.ceph
def test_a_writer_that_spells_the_endpoint_otherwise_puts_its_own_permit(guarded: Guarded) -> None:
    logs = guarded.logs()
    guarded.give(allow(GET + PUT, f"{guarded.root}/*"), deny(PUT, *logs))
    lake = guarded.open(endpoint=os.environ["AWS_ENDPOINT_URL"].replace("127.0.0.1", "localhost"))
    assert lake.table("open").append(rows(2)).version == 2
    assert (own_permits(guarded.relay), ids(lake.table("open").scan())) == (1, [1, 2])


@pytest.mark.ceph
def test_a_revoked_right_ends_within_a_minute(guarded: Guarded) -> None:
    everything, folder = allow(GET + PUT, f"{guarded.root}/*"), guarded.folder("shut")
    guarded.give(everything)
    table = guarded.open().table("shut")
    table.append(rows(2))
    guarded.give(everything, deny(GET + PUT, f"{folder}/*"))
    time.sleep(60)
    for call in (
        table.scan,
        lambda: table.append(rows(3)),
        lambda: guarded.open().table("shut").scan(),
    ):
        with denied():
            call()
    assert ids(guarded.lake.table("shut").scan()) == [1, 2]


@pytest.mark.ceph
def test_another_tenants_bucket_of_the_same_name_gives_no_right(guarded: Guarded) -> None:
    user = new_user("--tenant", "other")
    request("PUT", "", user=user)
    # Within one second, a copy would have its original's dates too.
    time.sleep(1)
    for name in re.findall("<Key>(.*?)</Key>", request("GET", f"?prefix={guarded.root}").decode()):
        request("PUT", f"/{name}", request("GET", f"/{name}"), user)
    guarded.lake.table("shut").append(rows(2))
    key = {"aws_access_key_id": user, "aws_secret_access_key": user * 2}
    assert ll.open(guarded.lake.uri, storage_options=key).table("shut").scan().version == 1
    copy = ll.open(guarded.lake.uri, storage_options=key)
    with copy.transaction() as tx:
        for name in "open", "shut":
            tx.table(name).append(rows(3))
    assert [ids(it.table("shut").scan()) for it in (copy, guarded.lake)] == [[1, 3], [1, 2]]


@pytest.mark.azure
def test_on_azure_a_key_signs_and_a_token_puts_its_own_permit() -> None:
    uri = f"az://{os.environ['LEDGERLINE_TEST_CONTAINER']}/{secrets.token_hex(8)}"
    ll.open(uri).create_table("t", SCHEMA)
    with Server("--lake", uri, "relay", "--listen", "127.0.0.1:0") as relay:
        relay.wait_until_healthy()

        def append(id: int, **options: str) -> int:
            lake = ll.open(uri, via="relay", storage_options=options, timeout=20)
            return lake.table("t").append(rows(id)).version

        assert (append(1), own_permits(relay)) == (1, 0)
        assert (append(2, sas_token=container_token("rwl")), own_permits(relay)) == (2, 1)
        with denied():
            append(3, sas_token=container_token("rl"))
        assert ids(ll.open(uri).table("t").scan()) == [1, 2]


def container_token(permissions: str) -> str:
    account, container = (
        os.environ["AZURE_STORAGE_ACCOUNT_NAME"],
        os.environ["LEDGERLINE_TEST_CONTAINER"],
    )
    query = {"sp": permissions, "se": "2099-01-01T00:00:00Z", "sv": "2020-12-06", "sr": "c"}
    fields = [
        permissions,
        "",
        query["se"],
        f"/blob/{account}/{container}",
        "",
        "",
        "",
        query["sv"],
        "c",
    ]
    key = base64.b64decode(os.environ["AZURE_STORAGE_ACCOUNT_KEY"])
    signature = hmac.digest(key, "\n".join(fields + [""] * 7).encode(), "sha256")
    return urllib.parse.urlencode(query | {"sig": base64.b64encode(signature)})
