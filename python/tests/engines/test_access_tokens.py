"""Whom the catalog takes a request to be from."""

import hmac
import time

import pytest
import requests
from conftest import run_json

from engines import TOKEN
from engines.users import SIGNING_KEY, Guarded, Json, Key, base64url, guarded

__all__ = ["guarded"]

ORDERS, PAY = "namespaces/sales/tables/orders", "namespaces/hr/tables/pay"
JAVA = {"x-client-version": "Apache Iceberg 1.11.0", "x-ledgerline-client": "7"}
TRINO = JAVA | {"user-agent": "Apache-HttpClient/5.6 (Java/25.0.3)"}


def exchange(guarded: Guarded, token: str, user: str) -> requests.Response:
    """As Trino begins a query."""
    form = {
        "subject_token": f"{base64url({'alg': 'none'})}.{base64url({'sub': user})}.",
        "subject_token_type": "urn:ietf:params:oauth:token-type:jwt",
    }
    return guarded.call(token, "POST", "oauth/tokens", TRINO, data=form)


def open_table(guarded: Guarded, token: str, path: str = ORDERS, headers: Json = TRINO) -> str:
    answer = guarded.call(token, "GET", f"{path}?snapshots=all", headers)
    assert answer.ok, answer.text
    return answer.json()["config"]["token"]


def test_expired_forged_and_misdirected_tokens_are_refused(guarded: Guarded) -> None:
    guarded.lake.grant("read", whole_lake=True, users=["ada", "bob"])
    issuer, now = guarded.issuer, int(time.time())
    key, impostor = issuer.keys[0], Key()
    impostor.id = key.id
    head, body, signature = issuer.token("eve").split(".")
    ada = base64url(issuer.claims("ada"))
    symmetric = f"{base64url({'alg': 'HS256', 'kid': key.id})}.{ada}"
    by_public_key = hmac.digest(key.public["n"].encode(), symmetric.encode(), "sha256")
    bad = {
        "expired": issuer.token("ada", exp=now - 30),
        "no expiry": issuer.token("ada", exp=None),
        "an expiry in words": issuer.token("ada", exp="never"),
        "not yet valid": issuer.token("ada", nbf=now + 600),
        "another audience": issuer.token("ada", aud="payroll"),
        "no audience": issuer.token("ada", aud=None),
        "another issuer": issuer.token("ada", iss=f"{issuer.url}/other"),
        "no issuer": issuer.token("ada", iss=None),
        "no subject": issuer.token("ada", sub=None),
        "another's key": impostor.sign(issuer.claims("ada")),
        "an unknown key": Key().sign(issuer.claims("ada")),
        "edited": f"{head}.{ada}.{signature}",
        "unsigned": f"{base64url({'alg': 'none'})}.{ada}.",
        "no signature": f"{head}.{ada}.",
        "the public key as a secret": f"{symmetric}.{base64url(by_public_key)}",
        "an unsigned handle": issuer.token("ada") + ";ledgerline-handle=1-1-1",
        "the signing key": SIGNING_KEY,
    }
    for why, token in bad.items():
        answer = guarded.call(token, "GET", ORDERS)
        assert answer.status_code == 401, why
        assert body not in answer.text and ada not in answer.text + guarded.audit_log.read_text()
    assert requests.get(f"{guarded.url}/v1/{ORDERS}").status_code == 401
    assert guarded.call(issuer.token("ada", aud=["x", "corvid-lake"]), "GET", ORDERS).ok
    assert guarded.call(TOKEN, "GET", PAY).ok, "the shared token stays"


def test_a_secret_that_the_issuer_publishes_signs_for_nobody(guarded: Guarded) -> None:
    guarded.lake.grant("read", whole_lake=True, users="ada")
    key, secret = Key(), b"known to whoever reads the keys."
    key.public = {"kid": key.id, "kty": "oct", "alg": "HS256", "k": base64url(secret)}
    guarded.issuer.keys.insert(0, key)
    text = f"{base64url({'alg': 'HS256', 'kid': key.id})}.{base64url(guarded.issuer.claims('ada'))}"
    token = f"{text}.{base64url(hmac.digest(secret, text.encode(), 'sha256'))}"
    assert guarded.call(token, "GET", ORDERS).status_code == 401
    assert guarded.load("ada", "sales.orders").ok


@pytest.mark.parametrize("algorithm", ["RS256", "ES256", "ES512", "EdDSA"])
def test_a_new_key_serves_at_once_and_the_withdrawn_one_no_more(
    guarded: Guarded, algorithm: str
) -> None:
    guarded.lake.grant("read", whole_lake=True, users="ada")
    old = guarded.issuer.token("ada")
    assert all(guarded.call(old, "GET", ORDERS).ok for _ in range(3))
    assert guarded.issuer.reads == 1
    guarded.issuer.keys = [Key(algorithm)]
    assert guarded.load("ada", "sales.orders").ok
    assert guarded.call(old, "GET", ORDERS).status_code == 401

    guarded.issuer.is_up = False
    assert guarded.load("ada", "sales.orders").ok
    unknown = Key(algorithm).sign(guarded.issuer.claims("ada"))
    assert guarded.call(unknown, "GET", ORDERS).status_code == 503


def test_a_user_may_be_named_by_a_verified_email(guarded: Guarded) -> None:
    guarded.lake.grant("read", whole_lake=True, users="ada@corvid.example")
    guarded.url = guarded.serve("--oidc-claim", "email").url
    for standard, entras, status in [
        (True, None, 200),
        (None, True, 200),
        (False, None, 401),
        (None, False, 401),
        (True, False, 401),
        (None, None, 401),
    ]:
        claims = {"email": "ada@corvid.example", "email_verified": standard, "xms_edov": entras}
        token = guarded.issuer.token("1", **claims)
        assert guarded.call(token, "GET", ORDERS).status_code == status, claims


def test_a_header_may_hold_any_json_but_no_critical_extension(guarded: Guarded) -> None:
    guarded.lake.grant("read", whole_lake=True, users="ada")
    key, claims = guarded.issuer.keys[0], guarded.issuer.claims("ada")
    for header, status in ({"oiat": 1}, 200), ({"gty": ["code"]}, 200), ({"crit": ["b64"]}, 401):
        assert guarded.call(key.sign(claims, header), "GET", ORDERS).status_code == status


def test_only_a_principal_that_may_act_for_others_is_believed(guarded: Guarded) -> None:
    guarded.lake.grant("read", tables="sales.orders", users=["ada", "eve"])
    guarded.lake.grant("manage", whole_lake=True, users="boss")
    guarded.lake.grant("impersonate", whole_lake=True, users="trino")
    guarded.lake.grant("read", tables="hr.pay", users="trino")
    for user in "eve", "boss":
        assert exchange(guarded, guarded.issuer.token(user), "ada").status_code == 403
    assert exchange(guarded, guarded.issuer.token("eve"), "eve").ok

    query = exchange(guarded, guarded.issuer.token("trino"), "ada").json()["access_token"]
    handle = open_table(guarded, query)
    assert guarded.call(query, "GET", PAY, TRINO).status_code == 404, "it has not Trino's own"
    for token in query, handle:
        assert exchange(guarded, token, "boss").status_code == 403
    guarded.lake.revoke("impersonate", whole_lake=True, users="trino")
    for token in query, handle:
        assert guarded.call(token, "GET", ORDERS, TRINO).status_code == 403


def test_a_handles_token_serves_one_table_of_one_lake_for_a_while(guarded: Guarded) -> None:
    guarded.lake.grant("manage", whole_lake=True, users="ada")
    spark = JAVA | {"x-ledgerline-cache-enabled": "false"}
    token = open_table(guarded, guarded.issuer.token("ada"), headers=spark)
    guarded.url = guarded.serve("--session-lifetime", "0s").url
    assert guarded.call(token, "GET", ORDERS, spark).ok, "any of the lake's catalogs takes it"
    for method, path in ("GET", PAY), ("DELETE", PAY), ("GET", f"{PAY}/credentials"):
        assert guarded.call(token, method, path, spark).status_code == 404
    assert guarded.call(token, "POST", "namespaces", json={"namespace": ["n"]}).status_code == 403
    edited = token.replace(b"ada".hex(), b"bob".hex())
    expired = open_table(guarded, guarded.issuer.token("ada"), headers=spark)
    for bad in edited, expired, f"{token};ledgerline-handle=1-1-1":
        assert guarded.call(bad, "GET", ORDERS, spark).status_code == 401
    guarded.url = guarded.serve(uri=f"{guarded.root}/other").url
    assert guarded.call(token, "GET", "config").status_code == 401


def test_no_header_names_a_users_handle(guarded: Guarded) -> None:
    guarded.lake.grant("read", tables="sales.orders", users="eve")
    home = guarded.call(TOKEN, "GET", PAY).json()["metadata"]["location"].split("/")[-2]
    forged = {"x-ledgerline-query": "1-1-1", "x-ledgerline-handle": f"1-1-{int(home, 16)}"}
    assert guarded.ask("eve", "GET", ORDERS, headers=TRINO | forged).status_code == 401


def test_the_command_signs_a_token_where_there_is_no_issuer(guarded: Guarded) -> None:
    guarded.lake.grant("read", tables="sales.orders", users="ada")
    with guarded.as_owner(LEDGERLINE_SIGNING_KEY=SIGNING_KEY):
        good, expired = (
            run_json("--lake", guarded.uri, "token", "ada", "--ttl", it)["token"]
            for it in ("1h", "0s")
        )
    statuses = [guarded.call(good, "GET", it).status_code for it in (ORDERS, PAY)]
    assert statuses == [200, 404]
    assert guarded.call(expired, "GET", ORDERS).status_code == 401


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the handle's token is the shared one with `;ledgerline-handle=` and a name after it",
)
def test_no_answer_repeats_the_shared_token(guarded: Guarded) -> None:
    assert TOKEN not in open_table(guarded, TOKEN, headers=JAVA)
