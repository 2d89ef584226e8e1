"""The runner's own tests, on a small repository whose one test is a grep."""

import shutil
import subprocess
from pathlib import Path

import pytest

CHECK = "  if (votes.size() < cluster.quorum()) return false;\n"
SOURCE = f"bool has_quorum() {{\n{CHECK}  return true;\n}}\n"
KILLER = "! grep -rq weak_quorum src"


class Repository:
    def __init__(self, root):
        self.root = root

    def write(self, path, text):
        (self.root / path).parent.mkdir(parents=True, exist_ok=True)
        (self.root / path).write_text(text)

    def git(self, *words):
        return subprocess.check_output(["git", "-c", "user.name=t", "-c", "user.email=t@example.org", *words],
                                       cwd=self.root, text=True)

    def commit(self):
        self.git("add", "--all")
        self.git("commit", "--quiet", "--message=work")

    def run(self, *words, status=0):
        done = subprocess.run([self.root / "tests/mutants/run", "--jobs=2", *words], capture_output=True, text=True)
        assert done.returncode == status, done.stdout + done.stderr
        return " ".join((done.stdout + done.stderr).split())


@pytest.fixture
def repository(tmp_path):
    """With the mutant `weak`, made by --new."""
    made = Repository(tmp_path)
    shutil.copytree(Path(__file__).parent, tmp_path / "tests/mutants", ignore=shutil.ignore_patterns("*.patch"))
    made.write(".gitignore", "build/\n__pycache__/\n")
    made.write("src/votes.cpp", SOURCE)
    made.write("src/other.cpp", "int other;\n")
    made.write("tests/unit/votes/votes_test.cpp", "TEST_F(Votes, Count) {}\n")
    made.git("init", "--quiet")
    made.commit()
    made.write("src/votes.cpp", SOURCE.replace(".quorum", ".weak_quorum"))
    assert "killed weak" in made.run("--new", "weak", KILLER, "Too few votes count.")
    made.commit()
    return made


def test_a_new_mutant_takes_the_bug_out_of_the_tree(repository):
    assert (repository.root / "src/votes.cpp").read_text() == SOURCE
    assert (repository.root / "tests/mutants/weak.patch").read_text().startswith(f"Too few votes count.\nKilled-by: {KILLER}\n\n")


@pytest.mark.parametrize("name, test, edited, reason", [
    ("weak", KILLER, "src/other.cpp", "already"),
    ("../up", KILLER, "src/other.cpp", "lower-case"),
    ("new", "Nothing.Count", "src/other.cpp", "no program"),
    ("new", KILLER, "tests/unit/votes/votes_test.cpp", "changes no test"),
    ("new", KILLER, "untracked", "no unstaged change"),
])
def test_a_refused_mutant_changes_nothing(repository, name, test, edited, reason):
    repository.write(edited, "edited\n")
    before = repository.git("status", "--short")
    assert reason in repository.run("--new", name, test, "A bug.", status=2)
    assert repository.git("status", "--short") == before


def test_the_program_of_a_named_test_is_found(repository):
    repository.write("src/other.cpp", "long other;\n")
    repository.run("--check", "--new", "long", "Votes.Count", "A bug.")
    assert "Killed-by: build/bin/unit_votes --gtest_filter='Votes.Count'" in (repository.root / "tests/mutants/long.patch").read_text()
    repository.commit()
    repository.write("tests/unit/votes/votes_test.cpp", "TEST_F(Votes, Count) { }\n")
    assert repository.run("--check", "--changed", "HEAD") == "1 mutants"


def test_only_the_mutants_of_a_change_are_run(repository):
    repository.write("src/other.cpp", "long other;\n")
    assert repository.run("--changed", "HEAD") == "0 mutants"
    assert "killed weak" in repository.run("--changed", "HEAD~1")
    repository.write("src/votes.cpp", SOURCE + "// more\n")
    assert "killed weak" in repository.run("--changed", "HEAD")
    assert "git diff" in repository.run("--changed", "no-such-commit", status=2)


def test_a_mutant_survives_formatting(repository):
    repository.write("src/votes.cpp", SOURCE.replace(" return false", "\n      return false"))
    assert "killed weak" in repository.run()


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_mutant_follows_its_check_into_another_file(repository, is_deleted):
    repository.write("src/votes.cpp", "int left;\n")
    if is_deleted:
        (repository.root / "src/votes.cpp").unlink()
    repository.write("src/new/count.cpp", f"bool Count::is_enough() {{\n  {CHECK}  return is_live();\n}}\n")
    assert "followed weak: to src/new/count.cpp killed weak" in repository.run("--changed", "HEAD")


@pytest.mark.parametrize("files", [[], ["src/one.cpp", "src/two.cpp"], ["src/format1/votes.cpp"]])
def test_a_mutant_does_not_guess_where_its_check_went(repository, files):
    repository.write("src/votes.cpp", "int left;\n")
    for path in files:
        repository.write(path, SOURCE)
    assert "DOES NOT APPLY weak" in repository.run("--check", status=1)
