"""AWS's chain of credentials, against a mock of the bucket and of each token service."""

import collections
import hashlib
import http.server
import json
import math
import multiprocessing
import os
import re
import socket
import subprocess
import threading
import time

import ledgerline as ll
import pytest
from conftest import NO_SERVICE, command, wait_until

SECRET, ROLE = "hunter2-hunter2", "arn:aws:iam::1:role/r"
SERVICES = ["sso", "assumed", "web", "container", "instance"]


def stamp(at):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at))


class Aws:
    """Each key's id names its source. The bucket is empty, and refuses a key that has expired."""

    def __init__(self, home, patch):
        self.home, self.patch, self.url = home, patch, ""
        self.life, self.outage, self.ended = 3600, None, threading.Event()
        self.asked, self.expiries, self.signed = collections.Counter(), {}, []
        self.calls, self.refuses_all = [], False

    def reply(self, path, headers, body):
        self.calls.append(f"{path}\n{headers}\n{body}")
        if path.startswith("/b"):
            key, region = re.search(r"=([^/]*)/\d+/([^/]*)/", headers["authorization"]).groups()
            self.signed.append((key, region, headers["x-amz-security-token"]))
            if self.refuses_all or time.time() > self.expiries.get(key, float("inf")):
                return 400, "<Error><Code>ExpiredToken</Code></Error>"
            if "list-type" in path:
                return 200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
            return 404, "<Error><Code>NoSuchKey</Code></Error>"
        if path.endswith(("/api/token", "/security-credentials/")):
            self.asked["metadata"] += 1
            return 200, "word"
        marks = ["/federation/", "Action=AssumeRole&", "WithWebIdentity", "/container", "/latest/"]
        source = next(it for it, mark in zip(SERVICES, marks, strict=True) if mark in path + body)
        self.asked[source] += 1
        if self.outage == "silence":
            self.ended.wait()
            return 500, ""
        return (self.outage, "") if self.outage else (200, self.issue(source))

    def issue(self, source):
        key, expiry = f"{source}-{self.asked[source]}", int(time.time() + self.life)
        self.expiries[key] = expiry
        if source == "sso":
            keys = {"accessKeyId": key, "secretAccessKey": SECRET, "sessionToken": SECRET}
            return json.dumps({"roleCredentials": keys | {"expiration": expiry * 1000}})
        keys = {"AccessKeyId": key, "SecretAccessKey": SECRET, "Expiration": stamp(expiry)}
        if source in ("container", "instance"):
            return json.dumps(keys | {"Token": SECRET})
        xml = "".join(f"<{k}>{v}</{k}>" for k, v in (keys | {"SessionToken": SECRET}).items())
        action = "AssumeRoleWithWebIdentity" if source == "web" else "AssumeRole"
        for name in "Credentials", f"{action}Result", f"{action}Response":
            xml = f"<{name}>{xml}</{name}>"
        return xml

    def write(self, name, text):
        (file := self.home / ".aws" / name).parent.mkdir(parents=True, exist_ok=True)
        file.write_text(text)
        return str(file)

    def offer(self, source):
        if source == "environment":
            self.patch.setenv("AWS_ACCESS_KEY_ID", "environment-1")
            self.patch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
        elif source == "file":
            self.write("credentials", f"[default]\n{keys_of('file-1')}")
        elif source == "process":
            keys = json.dumps({"Version": 1, "AccessKeyId": "process-1", "SecretAccessKey": SECRET})
            self.write("config", f"[default]\ncredential_process = cat '{self.write('k', keys)}'")
        elif source == "sso":
            token = json.dumps({"accessToken": SECRET, "expiresAt": stamp(time.time() + 7200)})
            self.write(f"sso/cache/{hashlib.sha1(b'corvid').hexdigest()}.json", token)
            profile = "[default]\nsso_session = corvid\nsso_account_id = 1\nsso_role_name = r\n"
            session = f"[sso-session corvid]\nsso_region = us-east-1\nsso_start_url = {self.url}"
            self.write("config", profile + session)
        elif source == "assumed":
            self.write("config", f"[default]\nrole_arn = {ROLE}\nsource_profile = base")
            self.write("credentials", f"[base]\n{keys_of('base-1')}")
        elif source == "web":
            self.patch.setenv("AWS_WEB_IDENTITY_TOKEN_FILE", self.write("token", SECRET))
            self.patch.setenv("AWS_ROLE_ARN", ROLE)
        elif source == "container":
            self.patch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", f"{self.url}/container")

    def open(self, timeout=30, **options):
        return ll.open("s3://b/lake", options, create=False, timeout=timeout)

    def key_of(self, lake):
        """The key that signs the handle's next request."""
        before = len(self.signed)
        with pytest.raises(ll.NotFoundError):
            lake.tables()
        return self.signed[before:][-1][0]


def keys_of(key):
    return f"aws_access_key_id = {key}\naws_secret_access_key = {SECRET}\n"


@pytest.fixture
def aws(tmp_path, monkeypatch):
    aws = Aws(tmp_path, monkeypatch)

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            sent = self.rfile.read(int(self.headers["content-length"] or 0)).decode()
            status, body = aws.reply(self.path, self.headers, sent)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

        do_PUT = do_POST = do_GET

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1024

    for name in [it for it in os.environ if it.startswith("AWS_") or it.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.delenv("LEDGERLINE_CREATE")
    monkeypatch.setenv("HOME", str(tmp_path))
    with Server(("127.0.0.1", 0), Handler) as server:
        aws.url = f"http://127.0.0.1:{server.server_port}"
        # By the proxy, even a request that is meant for Amazon ends at the mock.
        endpoints = [f"AWS_ENDPOINT_URL{it}" for it in ("", "_STS", "_SSO", "_SSO_OIDC")]
        for name in *endpoints, "AWS_EC2_METADATA_SERVICE_ENDPOINT", "HTTPS_PROXY":
            monkeypatch.setenv(name, aws.url)
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        yield aws
        aws.ended.set()
        server.shutdown()


@pytest.mark.parametrize("source", ["environment", "file", "process", *SERVICES])
def test_each_source_comes_before_the_later_ones_and_no_log_shows_its_secret(aws, source):
    chain = ["environment", "file", "web", "container", "instance"]
    for offered in source, *chain[chain.index(source if source in chain else "file") + 1 :]:
        aws.offer(offered)
    assert aws.key_of(aws.open()) == f"{source}-1"
    assert aws.signed[-1][2] == (SECRET if source in SERVICES else None)
    assert set(aws.asked) <= ({source, "metadata"} if source == "instance" else {source})

    words, loud = [command(), "--lake", "s3://b/lake", "tables"], {"LEDGERLINE_LOG": "trace"}
    done = subprocess.run(words, capture_output=True, text=True, env=os.environ | loud)
    assert "no lake" in done.stderr and SECRET not in done.stdout + done.stderr


def test_a_named_profile_brings_its_region_and_endpoint_and_no_other_token(aws, monkeypatch):
    place = f"region = eu-north-1\nendpoint_url = {aws.url}\n"
    aws.write("config", "".join(f"[profile {it}]\n{keys_of(it)}{place}" for it in "ab"))
    monkeypatch.setenv("AWS_PROFILE", "a")
    monkeypatch.setenv("AWS_SESSION_TOKEN", "stray")
    assert aws.key_of(aws.open(region="eu-west-1")) and aws.signed[-1] == ("a", "eu-west-1", None)
    aws.offer("environment")
    assert aws.key_of(aws.open()) == "environment-1"
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    assert aws.key_of(aws.open(profile="b")) and aws.signed[-1] == ("b", "eu-north-1", None)
    with pytest.raises(ll.InvalidInputError, match="not both"):
        aws.open(profile="b", access_key_id="c", secret_access_key=SECRET)


def test_either_variable_names_the_profile_and_the_two_must_agree(aws, monkeypatch):
    aws.write("credentials", "".join(f"[{it}]\n{keys_of(it)}" for it in ("default", "a", "b")))
    monkeypatch.setenv("AWS_DEFAULT_PROFILE", "a")
    assert aws.key_of(aws.open()) == "a"
    monkeypatch.setenv("AWS_PROFILE", "b")
    with pytest.raises(ll.InvalidInputError, match="different profiles"):
        aws.open()
    assert aws.key_of(aws.open(profile="b")) == "b"


def test_an_empty_variable_is_not_set(aws, monkeypatch):
    aws.offer("environment")
    monkeypatch.setenv("AWS_DEFAULT_REGION", "eu-north-1")
    for name in "REGION", "SESSION_TOKEN", "ENDPOINT_URL_S3", "SKIP_SIGNATURE", "PROFILE":
        monkeypatch.setenv(f"AWS_{name}", "")
    assert aws.key_of(aws.open(region="")) and aws.signed[-1][1:] == ("eu-north-1", None)
    monkeypatch.setenv("AWS_SECURITY_TOKEN", "older")
    assert aws.key_of(aws.open()) and aws.signed[-1][2] == "older"


def test_a_web_identity_in_the_options_comes_before_the_environment_and_a_profile(aws):
    aws.offer("environment")
    aws.offer("file")
    lake = aws.open(web_identity_token_file=aws.write("token", SECRET), role_arn=ROLE)
    assert aws.key_of(lake) == "web-1"


@pytest.mark.parametrize(
    ("config", "why"),
    [
        ("", 'no AWS profile "work"'),
        (f"[profile work]\n{SECRET}", "cannot be read"),
        ("[profile work]\naws_access_key_id = half", "aws_secret_access_key"),
        ("[profile work]\ncredential_process = echo locked >&2 && false", "locked"),
        (f"[profile work]\nrole_arn = {ROLE}\nsource_profile = gone", "gone"),
    ],
    ids=range(5),
)
def test_a_profile_that_fails_says_why_and_is_not_replaced_by_the_machine_s_role(aws, config, why):
    aws.write("config", config)
    aws.patch.setenv("AWS_PROFILE", "work")
    with pytest.raises(ll.InvalidInputError, match=why) as raised:
        aws.open().tables()
    assert not aws.asked and not aws.signed and SECRET not in str(raised.value)


def test_having_no_credentials_is_a_refusal_and_no_outage(aws, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    for options in {}, {"imdsv1_fallback": "true", "metadata_endpoint": aws.url}:
        with pytest.raises(ll.InvalidInputError, match="no AWS credentials"):
            aws.open(**options).tables()
    assert not aws.asked and not aws.signed
    monkeypatch.delenv("AWS_EC2_METADATA_DISABLED")
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        with pytest.raises(ll.InvalidInputError, match="no AWS credentials"):
            aws.open(metadata_endpoint=f"http://127.0.0.1:{closed.getsockname()[1]}").tables()


@pytest.mark.parametrize("source", SERVICES)
def test_credentials_are_renewed_with_no_request_to_ask_for_it(aws, source):
    aws.offer(source)
    aws.life = 4
    with aws.open() as lake:
        aws.key_of(lake)
        aws.life = 3600
        wait_until(lambda: max(aws.expiries.values()) > time.time() + 60)
        wait_until(lambda: aws.key_of(lake) == max(aws.expiries, key=aws.expiries.get))


@pytest.mark.parametrize("source", ["file", "container"])
def test_credentials_that_the_store_refuses_are_read_again_within_the_same_call(aws, source):
    aws.offer(source)
    with aws.open() as lake:
        assert aws.key_of(lake) == f"{source}-1"
        if source == "file":
            aws.write("credentials", f"[default]\n{keys_of('file-2')}")
        aws.expiries[f"{source}-1"] = 0
        assert aws.key_of(lake) != f"{source}-1"


def test_a_token_service_is_asked_ever_less_often_if_its_keys_are_all_refused(aws):
    aws.offer("container")
    aws.refuses_all = True
    began = time.monotonic()
    with aws.open() as lake:
        while time.monotonic() < began + 6:
            with pytest.raises(ll.InvalidInputError):
                lake.tables()
    assert 2 <= aws.asked["container"] <= 4 + math.log2((time.monotonic() - began) * 4)


@pytest.mark.parametrize("outage", [403, 500, "silence"])
def test_an_outage_of_the_token_service_stops_no_request_while_the_token_is_valid(aws, outage):
    aws.offer("container")
    aws.life = 16
    with aws.open() as lake:
        # On a busy machine the first answers may come too late, and be asked for again.
        first, asked = aws.key_of(lake), aws.asked["container"]
        assert first.startswith("container-")
        aws.outage = outage
        wait_until(lambda: aws.asked["container"] > asked)
        assert [aws.key_of(lake) for _ in range(3)] == [first] * 3
        aws.outage, aws.life = None, 3600
        wait_until(lambda: aws.key_of(lake) != first)
    assert set(aws.asked) == {"container"}


def test_a_handle_outlives_an_outage_that_outlasts_its_token(aws):
    aws.life = 3
    with aws.open(timeout=3) as lake:
        aws.key_of(lake)
        aws.outage = 500
        wait_until(lambda: time.time() > max(aws.expiries.values()) + 0.5)
        aws.signed.clear()
        with pytest.raises(ll.UnavailableError, match="the machine's role gave no credentials"):
            lake.tables()
        assert not aws.signed
        aws.outage, aws.life = None, 3600
        assert aws.expiries[aws.key_of(lake)] > time.time() + 60


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_handles_share_one_token_and_a_forked_child_fetches_its_own(aws):
    lakes = [aws.open() for _ in range(20)]
    assert {aws.key_of(lake) for lake in lakes} == {"instance-1"}

    def read():
        with pytest.raises(ll.NotFoundError):
            aws.open().tables()

    child = multiprocessing.get_context("fork").Process(target=read)
    child.start()
    child.join()
    assert child.exitcode == 0 and aws.asked["instance"] == 2


def test_empty_keys_in_the_options_hide_none_of_the_environments(aws):
    aws.offer("environment")
    aws.offer("file")
    assert aws.key_of(aws.open(access_key_id="", secret_access_key="")) == "environment-1"


def test_a_handle_keeps_the_profile_that_it_was_opened_with(aws):
    handles = {}
    for name in "reader", "writer":
        aws.patch.setenv("AWS_CONFIG_FILE", aws.write(name, f"[default]\n{keys_of(name)}"))
        handles[name] = aws.open()
    assert [aws.key_of(lake) for lake in handles.values()] == list(handles)


def test_a_handle_takes_nothing_from_a_container_address_that_came_later(aws):
    aws.offer("container")
    lake = aws.open()
    aws.patch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", f"{aws.url}/container/other")
    with pytest.raises(ll.InvalidInputError, match="has changed since"):
        lake.tables()


def test_a_handle_keeps_its_containers_token(aws):
    aws.offer("container")
    aws.patch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN", "first-token")
    lake = aws.open()
    aws.patch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN", "later-token")
    assert aws.key_of(lake) == "container-1" and "first-token" in aws.calls[0]


@pytest.mark.parametrize("user", ["web", "profile", "container", "options"])
def test_a_relative_token_file_stays_where_it_was_at_the_opening(aws, user):
    for name in "first", "later":
        aws.write(f"{name}/token", f"{name}-token")
    options = {}
    if user == "web":
        aws.offer("web")
        aws.patch.setenv("AWS_WEB_IDENTITY_TOKEN_FILE", "token")
    elif user == "profile":
        aws.write("config", f"[default]\nrole_arn = {ROLE}\nweb_identity_token_file = token")
    elif user == "container":
        aws.offer("container")
        aws.patch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", "token")
    else:
        options["aws_container_credentials_full_uri"] = f"{aws.url}/container"
        options["aws_container_authorization_token_file"] = "token"
    aws.patch.chdir(aws.home / ".aws/first")
    lake = aws.open(**options)
    aws.patch.chdir("../later")
    assert aws.key_of(lake) and "first-token" in aws.calls[0]


@pytest.mark.parametrize("through_role", [False, True])
def test_a_credential_process_has_the_variables_and_directory_of_the_opening(aws, through_role):
    keys = json.dumps({"Version": 1, "AccessKeyId": "%s-%s", "SecretAccessKey": SECRET})
    role = f"role_arn = {ROLE}\nsource_profile = base\n[profile base]\n" * through_role
    aws.write("config", f"[default]\n{role}credential_process = printf '{keys}' $WHO $(cat who)")
    handles = {}
    for name in "reader", "writer":
        aws.patch.setenv("WHO", name)
        aws.patch.chdir(os.path.dirname(aws.write(f"{name}/who", name)))
        handles[name] = aws.open()
    for name, lake in handles.items():
        aws.calls.clear()
        assert aws.key_of(lake) and f"Credential={name}-{name}/" in "".join(aws.calls)


def test_a_role_keeps_the_environments_keys_of_the_opening(aws):
    role = f"role_arn = {ROLE}\nexternal_id = ours\nrole_session_name = nightly"
    aws.write("config", f"[profile p]\n{role}\ncredential_source = Environment")
    aws.offer("environment")
    lake = aws.open(profile="p")
    aws.patch.setenv("AWS_ACCESS_KEY_ID", "later")
    assert aws.key_of(lake) == "assumed-1"
    for part in "Credential=environment-1/", "ExternalId=ours", "RoleSessionName=nightly":
        assert part in aws.calls[0]


@pytest.mark.parametrize(
    ("rest", "signers"),
    [
        (f"source_profile = default\n{keys_of('own')}", ["own"]),
        ("credential_source = EcsContainer", ["container-1"]),
        ("credential_source = Ec2InstanceMetadata", ["instance-1"]),
        (
            f"source_profile = a\n[profile a]\nrole_arn = {ROLE}\nsource_profile = b\n"
            f"[profile b]\n{keys_of('b')}",
            ["b", "assumed-1"],
        ),
    ],
    ids=range(4),
)
def test_each_role_is_asked_for_with_the_credentials_before_it(aws, rest, signers):
    aws.offer("container")
    aws.write("config", f"[default]\nrole_arn = {ROLE}\n{rest}")
    assert aws.key_of(aws.open()) == f"assumed-{len(signers)}"
    assert re.findall(r"Credential=([^/]*)/\S*/sts/", "".join(aws.calls)) == signers


def test_single_sign_on_takes_no_token_from_a_later_home(aws):
    aws.offer("sso")
    lake = aws.open()
    aws.home /= "other"
    aws.offer("sso")
    aws.patch.setenv("HOME", str(aws.home))
    with pytest.raises(ll.InvalidInputError, match="HOME has changed since"):
        lake.tables()
    assert not aws.calls


@pytest.mark.parametrize("source", ["sso", "assumed", "web"])
def test_a_handle_keeps_its_token_service(aws, source):
    aws.offer(source)
    lake = aws.open()
    for service in "STS", "SSO":
        aws.patch.setenv(f"AWS_ENDPOINT_URL_{service}", f"{aws.url}/later")
    assert aws.key_of(lake) == f"{source}-1" and "/later" not in aws.calls[0]


@pytest.mark.parametrize("source", ["environment", "container"])
def test_a_profiles_settings_apply_whoever_gives_the_credentials(aws, source):
    aws.offer(source)
    aws.write("config", "[default]\nregion = eu-north-1\nendpoint_url = ftp://127.0.0.1")
    assert aws.key_of(aws.open()) == f"{source}-1" and aws.signed[-1][1] == "eu-north-1"
    aws.patch.delenv("AWS_ENDPOINT_URL")
    # Opening sends nothing, so a handle that ignored this endpoint would call no other.
    with pytest.raises(ll.InvalidInputError, match="an endpoint must start with"):
        aws.open()
    aws.patch.setenv("AWS_PROFILE", "mistyped")
    with pytest.raises(ll.InvalidInputError, match="no AWS profile"):
        aws.open()


def test_the_endpoint_for_s3_in_a_profiles_services_comes_first(aws):
    profile = f"[default]\n{keys_of('a')}services = local\nendpoint_url = http://{NO_SERVICE}\n"
    aws.write("config", f"{profile}[services local]\ns3 =\n  endpoint_url = {aws.url}\n")
    aws.patch.delenv("AWS_ENDPOINT_URL")
    assert aws.key_of(aws.open(timeout=10)) == "a"


def test_a_directory_buckets_name_must_give_its_zone(aws):
    aws.offer("environment")
    aws.patch.delenv("AWS_ENDPOINT_URL")
    # Opening sends nothing.
    with pytest.raises(ll.InvalidInputError, match="Zone"):
        ll.open("s3://b--x-s3/lake", create=False)


@pytest.mark.parametrize(
    ("kind", "signer"), [("EcsContainer", "container-1"), ("Ec2InstanceMetadata", "instance-1")]
)
def test_a_source_profile_may_have_only_a_credential_source(aws, kind, signer):
    aws.offer("container")
    base = f"[profile b]\ncredential_source = {kind}"
    aws.write("config", f"[default]\nrole_arn = {ROLE}\nsource_profile = b\n{base}")
    assert aws.key_of(aws.open()) == "assumed-1"
    assert re.findall(r"Credential=([^/]*)/\S*/sts/", "".join(aws.calls)) == [signer]


def test_a_profile_with_single_sign_on_may_be_its_own_source(aws):
    aws.offer("sso")
    config = (aws.home / ".aws/config").read_text()
    role = f"[default]\nrole_arn = {ROLE}\nsource_profile = default"
    aws.write("config", config.replace("[default]", role))
    assert aws.key_of(aws.open()) == "assumed-1" and "Credential=sso-1/" in "".join(aws.calls)


@pytest.mark.parametrize("expiry", [4102444800, 4102444800.5, 4102444800000])
def test_a_credential_process_may_print_its_expiry_as_a_number(aws, expiry):
    aws.offer("process")
    keys = {"Version": 1.0, "AccessKeyId": "p", "SecretAccessKey": SECRET, "Expiration": expiry}
    aws.write("k", json.dumps(keys))
    assert aws.key_of(aws.open()) == "p"


def test_an_indented_line_is_no_part_of_the_region(aws):
    aws.offer("environment")
    aws.write("config", "[default]\nregion = eu-west-2\n output = json\n")
    assert aws.key_of(aws.open()) and aws.signed[-1][1] == "eu-west-2"


def test_sessions_have_the_names_that_aws_gives_them(aws):
    base = f"[profile b]\nrole_arn = {ROLE}\nweb_identity_token_file = {aws.write('token', 'x')}"
    aws.write("config", f"[default]\nrole_arn = {ROLE}\nsource_profile = b\n{base}")
    assert aws.key_of(aws.open()) == "assumed-1"
    names = re.findall(r"RoleSessionName=([a-z-]+)-\d{13}", "".join(aws.calls))
    assert names == ["web-identity-token-profile", "assume-role-from-profile"]


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("source", ["environment", "file", "process", "web"])
def test_a_forked_child_keeps_the_credentials_of_the_opening(aws, source):
    aws.offer(source)
    lake = aws.open()
    aws.patch.setenv("AWS_ACCESS_KEY_ID", "later")
    aws.patch.setenv("AWS_SECRET_ACCESS_KEY", "later")

    def read():
        with pytest.raises(ll.NotFoundError):
            lake.tables()

    child = multiprocessing.get_context("fork").Process(target=read)
    child.start()
    child.join()
    assert child.exitcode == 0 and {key for key, *_ in aws.signed} == {f"{source}-1"}
