"""CSV files whose values are not separated by commas."""

import subprocess

import pytest
from conftest import command

ROWS = [{"id": 1, "depot": "oslo, north"}]


@pytest.fixture
def load(folder, lake, tmp_path):
    """Gives the command's error, which is empty if it succeeded."""

    def load(verb, text, *flags, name="in.csv"):
        (file := tmp_path / name).write_text(text)
        words = [verb, "t", *["--from"] * (verb == "create"), file, *flags]
        done = subprocess.run([command(), "--lake", folder, *words], capture_output=True, text=True)
        return done.stderr if done.returncode else ""

    return load


@pytest.mark.parametrize("header", ["id@depot", '"id"@"depot"', "\ufeff\r\nid@depot"])
@pytest.mark.parametrize(("separator", "option"), [(";", "';'"), ("\t", "tab"), ("|", "'|'")])
def test_another_separator_is_named_and_can_be_given(lake, load, header, separator, option):
    text = f"{header}\n1@oslo, north\n".replace("@", separator)
    for verb in "create", "append":
        assert f"pass --separator {option}" in load(verb, text)
        assert not load(verb, text, "--separator", option.strip("'"))
    assert lake.table("t").scan().to_arrow().to_pylist() == ROWS * 2


def test_a_comma_in_a_name_does_not_hide_the_semicolons(load):
    assert "semicolons" in load("create", "id;weight, kg\n1;7,5\n")


def test_a_tsv_file_has_tabs(lake, load):
    assert "commas" in load("create", "id,depot\n1,oslo\n", name="in.tsv")
    assert not load("create", "id\tdepot\n1\toslo, north\n", name="in.tsv")
    assert lake.table("t").scan().to_arrow().to_pylist() == ROWS


def test_a_name_and_its_values_may_hold_another_separator(lake, load):
    assert not load("create", "in|out\na;b\n", "--separator", ",")
    assert not load("append", "in|out\nc|d\n")
    assert lake.table("t").scan().to_arrow().to_pydict() == {"in|out": ["a;b", "c|d"]}


@pytest.mark.parametrize(
    ("text", "cause"), [("id, kg\n1, 2\n", "a space follows"), ("March,\nid,kg\n1,2\n", "title")]
)
def test_a_first_line_that_would_give_wrong_names_is_refused(lake, load, text, cause):
    assert cause in load("create", text)
    assert lake.tables() == []


def test_spaces_in_the_first_line_alone_do_not_count(lake, load):
    assert not load("create", "id,depot\n1,oslo\n")
    assert not load("append", "Id, Depot\n2,rome\n")
    assert "a space follows" in load("append", "Id, Depot\n3, riga\n")
    assert sorted(lake.table("t").scan().to_arrow()["depot"].to_pylist()) == ["oslo", "rome"]


@pytest.mark.parametrize(
    ("written", "stored"),
    [
        ("5501234 4812E07 0E12345", ["5501234", "4812E07", "0E12345"]),
        ("1 1e+05", [1.0, 1e5]),
        ("1.5 1e5", [1.5, 1e5]),
    ],
)
def test_an_e_among_digits_is_an_exponent_only_beside_a_fraction(lake, load, written, stored):
    load("create", "\n".join(["part", *written.split(), ""]))
    assert lake.table("t").scan().to_arrow()["part"].to_pylist() == stored
