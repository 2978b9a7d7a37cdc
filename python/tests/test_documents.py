"""The examples in the documents run as written.

A document's `python` blocks share one namespace, and its `console` blocks' `$` lines are run, all
in order and in one empty folder. Put `<!-- not run -->` on the line before a block to leave it out.
"""

import dataclasses
import os
import re
import subprocess
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import command

ROOT = Path(__file__).parents[2]
BLOCK = re.compile(r"(?<!<!-- not run -->\n)^```(python|console)\n(.*?)^```", re.M | re.S)


@pytest.mark.parametrize("name", ["README.md", "docs/guide.md", "docs/api.md", "docs/sql.md"])
def test_its_examples_run(name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", str(Path(command()).parent), prepend=os.pathsep)
    text, namespace = (ROOT / name).read_text(), {}
    blocks = list(BLOCK.finditer(text))
    assert blocks
    for block in blocks:
        if block[1] == "python":
            lines_before = "\n" * text.count("\n", 0, block.start(2))
            exec(compile(lines_before + block[2], ROOT / name, "exec"), namespace)
        else:
            script = "\n".join(re.findall(r"^\$ (.*)", block[2], re.M))
            subprocess.run(["bash", "-euxo", "pipefail", "-c", script], check=True)


def test_the_reference_names_everything_and_everything_has_a_docstring():
    mentioned = set(re.findall(r"`(?:ll\.)?(\w+)", (ROOT / "docs/api.md").read_text()))
    public = {name: getattr(ll, name) for name in ll.__all__}
    for kind in list(public.values()):
        if isinstance(kind, type) and not dataclasses.is_dataclass(kind):
            for base in [base for base in kind.__mro__ if base.__module__.startswith("ledgerline")]:
                public |= {name: member for name, member in vars(base).items() if name[0] != "_"}
    assert [name for name, member in public.items() if not member.__doc__] == []

    usage = subprocess.run([command(), "-h"], capture_output=True, text=True).stdout
    commands = re.findall(r"^  (\w+)", usage.split("Commands:")[1].split("\n\n")[0], re.M)
    assert "scan" in commands
    assert {*public, *commands} - mentioned - {"help"} == set()
