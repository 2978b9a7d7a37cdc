"""Credentials come from the options or from the environment, never from both."""

import http.server
import json
import os
import threading

import ledgerline as ll
import pytest

KEYS = {"access_key_id": "given", "secret_access_key": "secret"}


@pytest.fixture
def cloud(monkeypatch):
    """An empty bucket of any provider. Gives its URL, and the head of each request that it got."""
    heads = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            heads.append(f"{self.path}\n{self.headers}")
            body = b"<Error><Code>NoSuchKey</Code></Error>"
            if "list-type" in self.path:
                body = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
            elif "comp=list" in self.path:
                body = b"<EnumerationResults><Blobs/><NextMarker/></EnumerationResults>"
            elif "resource=" in self.path:
                body = b'{"access_token": "machine", "expires_on": "4102444800"}'
            self.send_response(404 if b"Error" in body else 200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    for name in [it for it in os.environ if it.startswith(("AWS_", "GOOGLE_", "AZURE_"))]:
        monkeypatch.delenv(name)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        url = f"http://127.0.0.1:{server.server_port}"
        monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        # Whoever asked for the machine's role would ask here.
        for name in "AWS_METADATA_ENDPOINT", "AZURE_MSI_ENDPOINT", "AZURE_AUTHORITY_HOST":
            monkeypatch.setenv(name, url)
        for name in "GCE_METADATA_HOST", "GCE_METADATA_IP":
            monkeypatch.setenv(name, url.removeprefix("http://"))
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        yield url, heads
        server.shutdown()


def read(scheme, url, options):
    way = {"base_url" if scheme == "gs" else "endpoint": url, "allow_http": "true"}
    way |= {"account_name": "a"} if scheme == "az" else {}
    with pytest.raises(ll.NotFoundError):
        ll.open(f"{scheme}://b/lake", way | options, create=False).tables()


@pytest.mark.parametrize(
    ("scheme", "options", "variables"),
    [
        ("s3", KEYS, "AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY AWS_SESSION_TOKEN"),
        ("gs", {"bearer_token": "given"}, "GOOGLE_BEARER_TOKEN"),
        ("az", {"sas_token": "sig=given"}, "AZURE_STORAGE_TOKEN"),
    ],
)
def test_the_environment_s_credentials_are_sent_only_if_none_are_given(
    cloud, monkeypatch, scheme, options, variables
):
    url, heads = cloud
    for name in variables.split():
        monkeypatch.setenv(name, "inherited")
    with monkeypatch.context() as more:
        more.setenv("GOOGLE_SERVICE_ACCOUNT_KEY", "no key at all")
        for provider in "AWS", "GOOGLE", "AZURE":
            more.setenv(f"{provider}_SKIP_SIGNATURE", "true")
        read(scheme, url, options)
    assert heads and all("given" in head and "inherited" not in head for head in heads)
    read(scheme, url, {})
    assert any("inherited" in head for head in heads)


@pytest.mark.parametrize(
    ("scheme", "options", "variable"),
    [
        ("s3", KEYS, "AWS_ACCESS_KEY"),
        ("gs", {"bearer_token": "given"}, "CLOUDSDK_AUTH_IMPERSONATE_SERVICE_ACCOUNT"),
        ("az", {"sas_token": "sig=given"}, "AZURE_CLIENT_CERTIFICATE_PATH"),
    ],
)
def test_a_variable_that_would_choose_another_account_is_not_passed_over(
    cloud, monkeypatch, scheme, options, variable
):
    monkeypatch.setenv(variable, "other")
    with pytest.raises(ll.InvalidInputError, match=variable):
        read(scheme, cloud[0], {})
    assert cloud[1] == []
    read(scheme, cloud[0], options)


@pytest.mark.parametrize(
    ("uri", "options", "variable"),
    [
        ("gs://b/lake", {}, "STORAGE_EMULATOR_HOST"),
        (
            "az://b/lake",
            {"account_name": "a", "sas_token": "s=1"},
            "AZURE_STORAGE_SERVICE_ENDPOINT",
        ),
    ],
)
def test_the_providers_own_variable_names_the_endpoint(cloud, monkeypatch, uri, options, variable):
    url, heads = cloud
    monkeypatch.setenv(variable, url)
    # Nothing that is meant for the provider can leave the machine.
    options = options | {"allow_http": "true", "proxy_url": url, "proxy_excludes": "127.0.0.1"}
    with pytest.raises(ll.NotFoundError):
        ll.open(uri, options, create=False).tables()
    assert heads and not any("authorization" in it.lower() for it in heads)


def test_googles_login_is_found_where_its_own_tools_keep_it(cloud, monkeypatch, tmp_path):
    (tmp_path / "application_default_credentials.json").write_text('{"type": "unheard-of"}')
    monkeypatch.setenv("CLOUDSDK_CONFIG", str(tmp_path))
    with pytest.raises(ll.InvalidInputError, match="unheard-of"):
        read("gs", cloud[0], {})


def test_an_import_sends_given_keys_without_the_environment_s_token(cloud, monkeypatch, folder):
    url, heads = cloud
    monkeypatch.setenv("AWS_SESSION_TOKEN", "inherited")
    with pytest.raises(ll.NotFoundError):
        ll.open(folder, KEYS | {"endpoint": url}).import_files(
            "t", "s3://b/files", trust_listing=True
        )
    assert heads and all("given" in head and "inherited" not in head for head in heads)


@pytest.mark.parametrize(
    ("scheme", "part"),
    [("s3", "access_key_id"), ("s3", "session_token"), ("s3", "role_arn"), ("az", "client_secret")],
)
def test_a_part_of_some_credentials_is_not_made_whole_from_elsewhere(
    cloud, monkeypatch, scheme, part
):
    url, heads = cloud
    for name in "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AZURE_CLIENT_ID", "AZURE_TENANT_ID":
        monkeypatch.setenv(name, "inherited")
    with pytest.raises(ll.InvalidInputError, match="all of the credentials") as raised:
        read(scheme, url, {part: "hush"})
    assert heads == [] and "hush" not in str(raised.value)


@pytest.mark.parametrize(
    ("name", "value", "sent"),
    [
        ("KEY", "a2V5", "SharedKey a:"),
        ("CONNECTION_STRING", "AccountName=a;AccountKey=a2V5cw==;", "SharedKey a:"),
        ("CONNECTION_STRING", "SharedAccessSignature=sv=1&sig=inherited", "sig=inherited"),
    ],
)
def test_the_azure_cli_s_variables_come_before_the_machine_s_identity(
    cloud, monkeypatch, name, value, sent
):
    url, heads = cloud
    monkeypatch.setenv(f"AZURE_STORAGE_{name}", value)
    read("az", url, {"sas_token": "sig=given"})
    assert heads and not any(sent in head for head in heads)
    read("az", url, {})
    assert any(sent in head for head in heads)


def test_a_connection_string_gives_the_account_and_the_endpoint(cloud, monkeypatch):
    url, heads = cloud
    text = f"AccountName=a;AccountKey=a2V5;BlobEndpoint={url}/a"
    monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", text)
    with pytest.raises(ll.NotFoundError):
        ll.open("az://b/lake", create=False).tables()
    assert heads and all(head.startswith("/a/b") and "SharedKey a:" in head for head in heads)


@pytest.mark.parametrize("kind", ["Blob", "Queue"])
def test_another_account_s_signature_is_not_sent(cloud, monkeypatch, kind):
    url, heads = cloud
    text = f"{kind}Endpoint=http://other.{kind}.localhost:1;SharedAccessSignature=sig=theirs"
    monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", text)
    read("az", url, {})
    assert heads and "theirs" not in "".join(heads)


@pytest.mark.parametrize(
    ("endpoint", "is_ours"),
    [("{}/other", False), ("http://127.0.0.1:1", False), ("{}/a/", True), ("{}/", True)],
)
def test_a_signature_goes_only_to_its_own_endpoint(cloud, monkeypatch, endpoint, is_ours):
    url, heads = cloud
    text = f"BlobEndpoint={endpoint.format(url)};SharedAccessSignature=sig=inherited"
    monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", text)
    read("az", url, {})
    assert heads and ("inherited" in "".join(heads)) == is_ours


def test_a_signature_goes_to_its_endpoint_whatever_the_path(cloud, monkeypatch):
    url, heads = cloud
    text = f"BlobEndpoint={url}/gateway/storage;SharedAccessSignature=sig=inherited"
    monkeypatch.setenv("AZURE_STORAGE_CONNECTION_STRING", text)
    read("az", f"{url}/gateway/storage", {})
    assert heads and all("inherited" in head for head in heads)


def test_the_azure_cli_has_the_variables_of_the_opening(cloud, monkeypatch, tmp_path):
    url, heads = cloud
    expiry = "2099-01-01 00:00:00.000000"
    reply = json.dumps({"accessToken": "%s", "expiresOn": expiry, "tokenType": "Bearer"})
    (tmp_path / "az").write_text(f"#!/bin/sh\nprintf '{reply}' $WHO\n")
    (tmp_path / "az").chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("WHO", "first")
    options = {"endpoint": url, "allow_http": "true", "account_name": "a", "use_azure_cli": "true"}
    lake = ll.open("az://b/lake", options, create=False)
    monkeypatch.setenv("WHO", "later")
    with pytest.raises(ll.NotFoundError):
        lake.tables()
    assert "Bearer first" in heads[0]
