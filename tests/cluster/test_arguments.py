"""W130: a value that is empty or missing, or that the parser would misread, is refused before anything is done."""

import re

import pytest

from harness import keelhold


def commands(*words):
    """Each command that has none below it, with its --help."""
    text = keelhold(*words, "--help").stdout
    nested = re.findall(r"^  ([a-z][\w-]*)", text.partition("\nSubcommands:\n")[2], re.MULTILINE)
    if not nested:
        yield words, text
    for name in nested:
        yield from commands(*words, name)


def misuse(*words):
    said = keelhold(*words, check=False)
    assert said.returncode == 2, said
    return said.stderr


def test_no_option_of_any_command_takes_an_empty_or_missing_value():
    tried = set()
    for words, text in commands():
        for name, kind in re.findall(r"^  (--[\w-]+)(?:,\S+)? ([A-Z]+)\b", text, re.MULTILINE):
            tried.add(name)
            assert f"{name}: its value is empty" in misuse(*words, name, "")
            assert f"{name}: its value is empty" in misuse(*words, f"{name}=", "--json")
            assert f"{name}: its value is missing" in misuse(*words, name, "--json")
        assert "an argument is empty" in misuse(*words, "")
        assert "--json: takes no value" in misuse(*words, "--json=")
    assert tried >= {"--dir", "--propose", "--token-file", "--id", "--key", "--export", "--held-since", "--into", "--reference"}


@pytest.mark.parametrize("words, cause", [
    ("audit --timeout -1", "not a whole number"),
    ("recover --trust-seat 0x1", "not a whole number"),
    ("recover --ignore-seat -1", "not a whole number"),
    ("recover --survivor []", "its value is empty"),
    ("recover --examine=no", "takes no value"),
    ("balance 0 --timeout nan", "not a decimal number"),
    ("transfer 0 1 5 --reference --id=1", "its value is missing"),
    ("admin fund --account 0 --amount 1 --serial 0", "--serial"),
    ("admin set-member --institution 0 --inbox 0013", "leading zero"),
    ("admin replace-warden --seat 0 --public-key " + "0" * 64, "no key"),
])
def test_a_value_that_would_be_taken_for_another_is_refused(words, cause, tmp_path):
    assert cause in misuse(*words.split(), "--dir", tmp_path)


def test_an_empty_path_in_a_configuration_is_refused(tmp_path):
    (tmp_path / "agent.toml").write_text('name = "a"\nseat = 0\nrole = "replica"\nlisten = "127.0.0.1:1"\ngenesis = ""\nformat = 3\n')
    said = keelhold("agent", "--config", tmp_path / "agent.toml", check=False)
    assert "line 5: genesis: must not be empty" in said.stderr


def test_an_empty_reference_is_no_reference_and_hides_no_id(cluster):
    paid = cluster.json("transfer", 0, 1, 25, "--reference", "")
    assert cluster.json("transfer", 0, 1, 25, "--reference=", f"--id={paid['id']}") == paid
    cluster.run("transfer", 0, 1, 5, "--reference=--json")
    said = cluster.json("statement", 0)
    assert said["balance"] == 970
    assert [line["reference"] for line in said["transfers"]] == ["--json", ""]
