"""Lakes on volumes that are really mounted and unmounted, in a namespace of the test's own."""

import os
import subprocess
import sys

import pytest

UNSHARE = ["unshare", "--map-root-user", "--mount"]
PRELUDE = """
import ledgerline as ll, os, pathlib, pytest, shutil, subprocess
def sh(line): subprocess.run(line, shell=True, check=True)
def create(place):
    with ll.open(place, create=True) as lake:
        lake.sql("CREATE TABLE t AS SELECT 1 AS id")
sh("mkdir -p volume 'mount point' && mount --bind volume 'mount point'")
"""


@pytest.fixture
def run(tmp_path):
    try:
        subprocess.run([*UNSHARE, "mount", "--bind", tmp_path, tmp_path], check=True, timeout=60)
    except (OSError, subprocess.CalledProcessError):
        pytest.skip("this machine lets no test mount anything")
    env = {**os.environ, "LEDGERLINE_CREATE": "0"}
    return lambda script: subprocess.run(
        [*UNSHARE, sys.executable, "-c", PRELUDE + script],
        cwd=tmp_path,
        env=env,
        check=True,
        timeout=120,
    )


@pytest.mark.parametrize("place", ["mount point", "mount point/a/b"])
def test_a_new_process_begins_no_lake_where_one_is_unmounted(run, tmp_path, place):
    run(f"create({place!r})")
    run(f"""
sh("umount 'mount point'")
with pytest.raises(ll.NotFoundError, match="mounted"):
    ll.open({place!r})
assert not os.listdir("mount point")
""")


def test_a_lake_can_be_deleted_and_begun_again(run):
    run("""
for _ in range(2):
    create("mount point/a/b")
    shutil.rmtree("mount point/a")
""")


def test_two_mounts_of_a_folder_are_one_lake(run):
    run("""
other, one = ll.open("mount point/a", create=True), ll.open("volume/a")
create("volume/a")
with one.transaction() as txn:
    txn.table(other.table("t")).append({"id": [2]})
assert other.table("t").scan().count() == 2

sh("mkdir cover && mount --bind cover volume")
create("volume/a")
with pytest.raises(ll.InvalidInputError), ll.open("volume/a").transaction() as txn:
    txn.table(ll.open("mount point/a").table("t"))
""")


def test_a_folder_that_a_sandbox_mounts_at_its_own_path_is_the_same_lake_outside(run):
    run("""
sh("mount --bind volume volume")
create("volume/a")
sh("umount volume")
assert ll.open("volume/a").table("t").scan().count() == 1
""")


def shown_as(kind):
    return f"""
lines = pathlib.Path("/proc/self/mountinfo").read_text().splitlines()
lines[-1] = lines[-1].split(" - ")[0] + " - {kind} server:/export rw"
sh("mount -t tmpfs none /proc && mkdir /proc/self && ln -s 'mount point' link")
pathlib.Path("/proc/self/mountinfo").write_text("\\n".join(lines))
"""


@pytest.mark.parametrize(
    "kind", ["xfs", "btrfs", "zfs", "tmpfs", "overlay", "fuse.fuse-overlayfs", "virtiofs"]
)
def test_a_local_file_system_is_taken(run, kind):
    run(shown_as(kind) + 'create("link/lake")')


@pytest.mark.parametrize(
    "kind", ["nfs4", "cifs", "fuse.sshfs", "ceph", "lustre", "9p", "fuse", "fuse.unheard-of"]
)
def test_a_network_file_system_is_refused_unless_one_machine_uses_it(run, kind):
    run(f"""
create("mount point/lake")
{shown_as(kind)}
for place in ["mount point/lake", "link/lake", "link/new"]:
    with pytest.raises(ll.InvalidInputError, match="network file system"):
        create(place)
assert os.listdir("link") == ["lake"]
create("local")
os.environ["LEDGERLINE_ONE_MACHINE"] = "1"
assert ll.open("mount point/lake").table("t").scan().count() == 1
""")


def test_a_machine_that_hides_its_uptime_expires_nothing_until_trusted(run):
    run("""
import time, pyarrow as pa
sh("mount --bind /dev/null /proc/uptime")
table = ll.open("lake", create=True).create_table("t", pa.schema({"id": "int64"}), retention=1)
for id in range(2):
    table.append({"id": [id]})
time.sleep(9)
table.append({"id": [2]})
time.sleep(9)
table.vacuum()
assert table.scan(version=2).count() == 2
table.vacuum(trust_clock=True)
with pytest.raises(ll.ExpiredError):
    table.scan(version=2).count()
""")
