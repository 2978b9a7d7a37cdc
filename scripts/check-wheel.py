"""Installs a wheel, and then the last commit by its git URL, outside the checkout, and uses each.

python3 scripts/check-wheel.py dist/ledgerline-*.whl git+file://$PWD
"""

import re
import subprocess
import sys
import tempfile
import venv
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
LARGEST_WHEEL_MB, LARGEST_INSTALL_MB = 100, 200

INSTALLED_BYTES = """
from importlib.metadata import files
print(sum(file.locate().stat().st_size for file in files("ledgerline")))
"""

STORM = """
from concurrent.futures import ThreadPoolExecutor
import ledgerline as ll
import pyarrow as pa

LAKE, WRITERS, COMMITS = "s3://corvid/lake", 50, 2000

def write(writer):
    table = ll.open(LAKE).table("storm")
    return [table.append({"id": [id]}).version for id in range(writer, COMMITS, WRITERS)]

table = ll.open(LAKE).create_table("storm", pa.schema([("id", pa.int64())]))
with ThreadPoolExecutor(WRITERS) as pool:
    versions = {version for some in pool.map(write, range(WRITERS)) for version in some}
assert len(versions) == COMMITS
assert sorted(table.scan().to_arrow()["id"].to_pylist()) == list(range(COMMITS))
"""

BESIDE_A_CLUSTER = """
trap 'ledgerline cluster down --dir cluster' EXIT
variables=$(ledgerline cluster up --dir cluster)
eval "$variables"
python -c "$0"
ledgerline verify
"""


def check_size(what: str, size: int, limit_mb: int) -> None:
    print(f"{what}: {size / 1e6:.0f} MB, of {limit_mb} allowed")
    if size >= limit_mb * 1e6:
        sys.exit(f"{what} is too large")


def check(source: str, folder: Path) -> None:
    tools = folder / "venv/bin"

    def run(*words: str) -> bytes:
        return subprocess.check_output(words, cwd=folder, env={"PATH": f"{tools}:/usr/bin:/bin"})

    if source.endswith(".whl"):
        check_size("The wheel", Path(source).stat().st_size, LARGEST_WHEEL_MB)
    venv.create(tools.parent, with_pip=True)
    subprocess.run([tools / "pip", "install", "--quiet", source], check=True)
    size = int(run("python", "-c", INSTALLED_BYTES))

    blocks = re.findall(r"```(python|console)\n(.*?)```", (ROOT / "README.md").read_text(), re.S)
    assert blocks, "the README has no example"
    run("python", "-c", "\n".join(code for kind, code in blocks if kind == "python"))
    session = "".join(code for kind, code in blocks if kind == "console")
    run("bash", "-ec", "\n".join(re.findall(r"^\$ (.*)", session, re.M)))
    run("ledgerline", "demo")
    run("bash", "-ec", BESIDE_A_CLUSTER, STORM)
    print(f"{source} ran the README's example, the demo and a storm of commits")
    check_size("The installed package", size, LARGEST_INSTALL_MB)


if __name__ == "__main__":
    for source in sys.argv[1:] or sys.exit(__doc__):
        with tempfile.TemporaryDirectory() as folder:
            check(source, Path(folder))
