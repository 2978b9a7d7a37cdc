"""The examples in the documents run as written.

A document's `python` blocks share one namespace, and its `console` blocks' `$` lines are run, all
in order and in one empty folder. Put `<!-- not run -->` on the line before a block to leave it out.
"""

import os
import re
import subprocess
from pathlib import Path

import pytest
from conftest import command

ROOT = Path(__file__).parents[2]
BLOCK = re.compile(r"(?<!<!-- not run -->\n)^```(python|console)\n(.*?)^```", re.M | re.S)


@pytest.mark.parametrize("name", ["README.md"])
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
