"""The examples in the documents run as written.

A document's `python` blocks share one namespace, and its `console` blocks' `$` lines are run, all
in order and in one empty folder. Put `<!-- not run -->` on the line before a block to leave it out.
"""

import ast
import dataclasses
import os
import re
import subprocess
from pathlib import Path

import ledgerline as ll
import pytest
from conftest import NO_ACCOUNT, command

ROOT = Path(__file__).parents[2]
BLOCK = re.compile(r"(?<!<!-- not run -->\n)^```(python|console)\n(.*?)^```", re.M | re.S)
FOLDERS = (".", "docs", "spec", "internals", "journal", "journal/*")
PATTERNS = [*(f"{folder}/*.md" for folder in FOLDERS), "*/README.md", "testing/*/README.md"]
PATHS = {path for pattern in PATTERNS for path in ROOT.glob(pattern)}
DOCUMENTS = {str(path.relative_to(ROOT)): path.read_text() for path in sorted(PATHS)}
ISSUES = DOCUMENTS["README.md"].split("\n## Known issues\n")[1].split("\n## ")[0]
LIMITS = DOCUMENTS["docs/known-issues.md"]


@pytest.mark.parametrize("name", [name for name, text in DOCUMENTS.items() if BLOCK.search(text)])
def test_its_examples_run(name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("LEDGERLINE_CREATE")
    monkeypatch.delenv("LEDGERLINE_NO_TOKEN")
    monkeypatch.setenv("PATH", str(Path(command()).parent), prepend=os.pathsep)
    for variable in [variable for variable in os.environ if variable.startswith("AWS_")]:
        monkeypatch.delenv(variable)  # No example may reach a real account.
    for variable, value in NO_ACCOUNT.items():
        monkeypatch.setenv(variable, value)
    text, namespace = DOCUMENTS[name], {}
    for block in BLOCK.finditer(text):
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


def test_every_link_leads_somewhere():
    def leads_somewhere(name, link):
        path, _, anchor = link.partition("#")
        target = (ROOT / name).parent / path if path else ROOT / name
        if not anchor or not target.is_file():
            return target.exists()
        headings = re.findall(r"^#+ (.*)", target.read_text(), re.M)
        return anchor in [re.sub(r"[^\w -]", "", it).lower().replace(" ", "-") for it in headings]

    pattern = re.compile(r"\]\((?!https?:)([^) ]+)\)")
    links = [(name, link) for name, text in DOCUMENTS.items() for link in pattern.findall(text)]
    assert links and [link for link in links if not leads_somewhere(*link)] == []


@pytest.mark.parametrize("folder", ["journal", "journal/limits"])
def test_the_journal_indexes_every_entry(folder):
    entries = {path.name for path in ROOT.glob(f"{folder}/*.md")} - {"README.md"}
    assert entries - set(re.findall(r"\]\((.*?)\)", DOCUMENTS[f"{folder}/README.md"])) == set()


def test_every_bug_is_indexed_and_every_open_one_is_a_known_issue():
    bugs = {name: text for name, text in DOCUMENTS.items() if name.startswith("journal/bugs/")}
    indexed = re.findall(r"\]\((.*?)\)", bugs.pop("journal/bugs/README.md"))
    assert {f"journal/bugs/{name}" for name in indexed} == set(bugs)
    known = set(re.findall(r"\]\((.*?)\)", ISSUES))
    assert known & set(bugs) == {name for name, text in bugs.items() if "\n**Open.**" in text}
    assert "journal/bugs/" not in LIMITS
    limits = re.findall(r"\]\((.*?)\) \| An open bug", DOCUMENTS["journal/limits/README.md"])
    assert limits and {f"journal/limits/{name}" for name in limits} <= known


def test_every_known_issue_says_what_shows_it():
    lines = re.findall(r"^- .*", ISSUES, re.M)
    ending = re.compile(r"( \[(Test|Benchmark `[\w-]+`)\]\([^)]+\)\.| No test\.)$")
    assert lines and [line for line in lines if not ending.search(line)] == []


def expected_failures():
    """The file and the name of each, and whether it expects only that valid SQL is refused."""
    for path in ROOT.glob("python/tests/**/test_*.py"):
        if not re.search(r"xfail|known|refused", text := path.read_text()):
            continue
        marks = ["xfail", r"known\(", *re.findall(r"^(\w+) = pytest.mark.xfail", text, re.M)]
        for test in ast.parse(text).body:
            decorators = " ".join(map(ast.unparse, getattr(test, "decorator_list", [])))
            if re.search(rf"\b({'|'.join(marks)})", decorators):
                yield path, test.name, False
            elif "from refusals import" in text and re.search(r"\brefused(_case)?\(", decorators):
                yield path, test.name, True
    for pattern, places in {
        r"#\[should_panic.*\n(?:#.*\n)*(?:async )?fn (\w+)": ["crates/**/*.rs", "testing/**/*.rs"],
        r"@Test\s+void (\w+)": ["jvm/*/src/test/**/KnownIssuesTest.java"],
        r"expected (?:failure\.|to fail)[^@]*@Test\s+void (\w+)": ["jvm/*/src/test/**/*.java"],
    }.items():
        for path in (path for place in places for path in ROOT.glob(place)):
            yield from ((path, name, False) for name in re.findall(pattern, path.read_text()))


def test_the_known_issues_name_the_tests_that_are_expected_to_fail_and_no_others():
    def named(text, folder):
        links = re.findall(r'\[Test\]\((\S+) "(\w+)"\)', text)
        return {((ROOT / folder / path).resolve(), name) for path, name in links}

    ours, others = named(ISSUES, "."), named(LIMITS, "docs")
    tests = {(path.resolve(), name): is_sql for path, name, is_sql in expected_failures()}
    assert ours and ours & others == set()
    assert (ours | others) - set(tests) == set()
    # One line stands for all the SQL that is refused.
    assert {test for test, is_sql in tests.items() if not is_sql} - ours - others == set()


def test_the_tests_that_the_threat_model_names_exist():
    named = set(re.findall(r"`([a-z]+(?:_[a-z]+){2,}|test_\w+)`", DOCUMENTS["SECURITY.md"]))
    places = ["crates/**/*.rs", "testing/**/*.rs", "python/tests/**/*.py"]
    sources = [path for place in places for path in ROOT.glob(place)]
    defined = re.findall(r"(?:fn|def) (\w+)", "".join(path.read_text() for path in sources))
    assert named and named - set(defined) == set()
