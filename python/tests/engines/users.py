"""A catalog that has users: an issuer on loopback, and engines with no key to the bucket."""

import base64
import contextlib
import json
import os
import re
import secrets
import subprocess
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import duckdb
import duckdb_extensions
import ledgerline as ll
import pytest
import requests
from conftest import SCHEMA, Server, rows
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, padding, rsa, utils
from gateway import gateway
from pyiceberg.catalog.rest import RestCatalog

from engines import TOKEN

AUDIENCE = "corvid-lake"
SIGNING_KEY = "this-key-signs-the-tokens-of-the-tests"
STORES = ["ours", pytest.param("ceph", marks=pytest.mark.ceph)]
CURVES = {
    "ES256": (ec.SECP256R1(), hashes.SHA256(), 32),
    "ES512": (ec.SECP521R1(), hashes.SHA512(), 66),
}
Json = dict[str, Any]


def base64url(value: bytes | int | Json) -> str:
    if isinstance(value, int):
        value = value.to_bytes((value.bit_length() + 7) // 8)
    elif isinstance(value, dict):
        value = json.dumps(value).encode()
    return base64.urlsafe_b64encode(value).decode().rstrip("=")


class Key:
    """One of an issuer's."""

    def __init__(self, algorithm: str = "RS256") -> None:
        self.id, self.algorithm = secrets.token_hex(4), algorithm
        self.public: Json = {"kid": self.id, "use": "sig"}
        if algorithm == "RS256":
            self.key = rsa.generate_private_key(65537, 2048)
            n = self.key.public_key().public_numbers().n
            self.public |= {"kty": "RSA", "n": base64url(n), "e": base64url(65537)}
        elif algorithm in CURVES:
            curve, _, size = CURVES[algorithm]
            self.key = ec.generate_private_key(curve)
            point = self.key.public_key().public_numbers()
            x, y = (base64url(it.to_bytes(size)) for it in (point.x, point.y))
            self.public |= {"kty": "EC", "crv": f"P-{curve.key_size}", "x": x, "y": y}
        else:
            self.key = ed25519.Ed25519PrivateKey.generate()
            x = base64url(self.key.public_key().public_bytes_raw())
            self.public |= {"kty": "OKP", "crv": "Ed25519", "x": x}

    def sign(self, claims: Json, header: Json | None = None) -> str:
        header = {"alg": self.algorithm, "kid": self.id} | (header or {})
        text = f"{base64url(header)}.{base64url(claims)}"
        if self.algorithm == "RS256":
            signature = self.key.sign(text.encode(), padding.PKCS1v15(), hashes.SHA256())
        elif self.algorithm in CURVES:
            _, digest, size = CURVES[self.algorithm]
            der = self.key.sign(text.encode(), ec.ECDSA(digest))
            signature = b"".join(it.to_bytes(size) for it in utils.decode_dss_signature(der))
        else:
            signature = self.key.sign(text.encode())
        return f"{text}.{base64url(signature)}"


class Issuer:
    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.keys, self.reads, self.is_up = [Key()], 0, True
        self.url = stack.enter_context(gateway("", self.answer))

    def answer(self, _: str, path: str, __: object) -> tuple[int, list[Any], bytes] | None:
        self.reads += path == "/keys"
        pages = {
            "/.well-known/openid-configuration": {
                "issuer": self.url,
                "jwks_uri": f"{self.url}/keys",
            },
            "/keys": {"keys": [{"kty": "of-the-future"}, *(key.public for key in self.keys)]},
        }
        return (200, [], json.dumps(pages[path]).encode()) if self.is_up else None

    def claims(self, user: str, **others: object) -> Json:
        claims = {"iss": self.url, "aud": AUDIENCE, "sub": user, "exp": int(time.time()) + 3600}
        return {name: value for name, value in (claims | others).items() if value is not None}

    def token(self, user: str, **others: object) -> str:
        return self.keys[-1].sign(self.claims(user, **others))


def role_on_ceph() -> str:
    name = f"lent{secrets.token_hex(4)}"
    trust = {"Principal": {"AWS": ["arn:aws:iam:::user/test"]}, "Action": ["sts:AssumeRole"]}
    rights = {"Action": ["s3:*"], "Resource": ["arn:aws:s3:::*"]}
    for words, statement in [
        (["role", "create", "--assume-role-policy-doc"], trust),
        (["role-policy", "put", "--policy-name", "all", "--policy-doc"], rights),
    ]:
        policy = {"Version": "2012-10-17", "Statement": [{"Effect": "Allow"} | statement]}
        run = ["radosgw-admin", *words, json.dumps(policy), "--role-name", name]
        subprocess.run(run, check=True, capture_output=True)
    return f"arn:aws:iam:::role/{name}"


def request(method: str, url: str, **more: Any) -> requests.Response:
    with requests.Session() as session:
        # Its look for proxies walks the environment, which another thread may be changing.
        session.trust_env = False
        return session.request(method, url, **more)


class Guarded:
    """A lake with the tables `sales.orders` and `hr.pay`, and no grants.

    The bucket's own keys are taken out of the environment, so no engine can fall back on them.
    """

    def __init__(self, stack: contextlib.ExitStack, folder: Path, is_ceph: bool) -> None:
        self.stack, self.patch = stack, stack.enter_context(pytest.MonkeyPatch.context())
        self.endpoint = os.environ["AWS_ENDPOINT_URL"].split(",")[0]
        self.keys = {it: os.environ[it] for it in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")}
        self.patch.setenv("AWS_ENDPOINT_URL_STS", self.endpoint)
        # Ceph 16 takes no upload with a trailing checksum, which pyarrow would send.
        self.patch.setenv("AWS_REQUEST_CHECKSUM_CALCULATION", "when_required")
        bucket = os.environ["LEDGERLINE_TEST_BUCKET"] if is_ceph else "corvid"
        self.root = f"s3://{bucket}/{secrets.token_hex(8)}"
        self.uri = f"{self.root}/lake"
        self.lake = stack.enter_context(ll.open(self.uri))
        self.is_ceph = is_ceph
        self.role = role_on_ceph() if is_ceph else "arn:aws:iam:::role/any"
        self.issuer, self.audit_log = Issuer(stack), folder / "audit.jsonl"
        for name in self.keys:
            self.patch.delenv(name)
        for name, first in ("sales.orders", 1), ("hr.pay", 101):
            self.lake.create_table(name, SCHEMA, key=["id"]).append(rows(first, first + 1))
        self.server = self.serve()
        self.url = self.server.url

    def serve(self, *flags: str, lends: bool = True, uri: str = "", **variables: str) -> Server:
        """Another catalog."""
        flags += ("--oidc-issuer", self.issuer.url, "--oidc-audience", AUDIENCE)
        flags += ("--audit-log", str(self.audit_log))
        flags += () if "--allow-imports" in flags else ("--allow-imports", self.root)
        flags += ("--lend-role", self.role) if lends else ()
        flags += () if "--listen" in flags else ("--listen", "127.0.0.1:0")
        secret = {"LEDGERLINE_SIGNING_KEY": SIGNING_KEY, "LEDGERLINE_ICEBERG_TOKEN": TOKEN}
        with self.as_owner(**secret | variables):
            server = Server("--lake", uri or self.uri, "iceberg", *flags)
        self.stack.enter_context(server)
        self.stack.callback(server.process.kill)
        return server

    @contextlib.contextmanager
    def as_owner(self, **variables: str) -> Iterator[None]:
        with pytest.MonkeyPatch.context() as patch:
            for name, value in (self.keys | variables).items():
                patch.setenv(name, value)
            yield

    def call(
        self, token: str, method: str, path: str, headers: Json | None = None, **more: Any
    ) -> requests.Response:
        headers = {"authorization": f"Bearer {token}"} | (headers or {})
        return request(method, f"{self.url}/v1/{path}", headers=headers, **more)

    def ask(self, user: str, method: str, path: str, **more: Any) -> requests.Response:
        return self.call(self.issuer.token(user), method, path, **more)

    def load(self, user: str, name: str) -> requests.Response:
        namespace, table = name.split(".")
        return self.ask(user, "GET", f"namespaces/{namespace}/tables/{table}")

    def pyiceberg(self, user: str) -> RestCatalog:
        return RestCatalog("lake", uri=self.url, token=self.issuer.token(user))

    def duckdb(self, user: str, options: str = "") -> duckdb.DuckDBPyConnection:
        db = duckdb.connect()
        for extension in ["httpfs", "avro", "iceberg"]:
            duckdb_extensions.import_extension(extension, con=db)
            db.load_extension(extension)
        # Whatever no lent key covers goes unsigned to this store, and never to Amazon's.
        db.sql(f"""
            SET GLOBAL s3_endpoint = '{self.endpoint.removeprefix("http://")}';
            SET GLOBAL s3_url_style = 'path'; SET GLOBAL s3_use_ssl = false""")
        token = self.issuer.token(user)
        db.sql(
            f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{self.url}', TOKEN '{token}' {options})"
        )
        return db

    def store(self, keys: Json | None, method: str, uri: str, *more: str) -> tuple[int, str]:
        """The store's answer to a request under lent keys, or else under the bucket's own."""
        names = ["s3.access-key-id", "s3.secret-access-key"]
        user = ":".join([keys[it] for it in names] if keys else self.keys.values())
        curl = ["curl", "-s", "--path-as-is", "-w", "%{http_code}", "-X", method, "--user", user]
        curl += ["--aws-sigv4", "aws:amz:us-east-1:s3", *more]
        curl += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        curl += ["-H", f"x-amz-security-token: {keys['s3.session-token']}"] if keys else []
        curl += ["--data-binary", "junk"] if method == "PUT" else []
        # It signs the path as it is given.
        path, mark, query = uri.removeprefix("s3://").partition("?")
        url = f"{self.endpoint}/{path.replace('=', '%3D')}{mark}{query}"
        answer = subprocess.run([*curl, url], check=True, capture_output=True).stdout
        return int(answer[-3:]), answer[:-3].decode(errors="replace")

    def keys_within(self, prefix: str) -> list[str]:
        """The URIs of the objects there."""
        bucket, prefix = prefix.removeprefix("s3://").split("/", 1)
        query = f"list-type=2&prefix={urllib.parse.quote(prefix, safe='')}"
        page = self.store(None, "GET", f"{bucket}?{query}")[1]
        return [f"s3://{bucket}/{key}" for key in re.findall("<Key>(.*?)</Key>", page)]

    def audit(self) -> list[Json]:
        return [json.loads(line) for line in self.audit_log.read_text().splitlines()]


@pytest.fixture
def guarded(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Guarded]:
    is_ceph = getattr(request, "param", None) == "ceph"
    if not is_ceph:
        request.getfixturevalue("shared_cluster")
    elif "CEPH_CONF" not in os.environ:
        pytest.skip("it needs scripts/with-radosgw")
    with contextlib.ExitStack() as stack:
        yield Guarded(stack, tmp_path, is_ceph)


on_each_store = pytest.mark.parametrize("guarded", STORES, indirect=True)
