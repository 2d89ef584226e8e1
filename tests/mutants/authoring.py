"""What the runner asks of git: the mutants that a change touches, and a new mutant from the working tree."""

import re
import subprocess


class Refused(Exception):
    """Says why, in one line."""


def _git(root, *arguments, input=None):
    run = subprocess.run(["git", *arguments], cwd=root, input=input, capture_output=True, text=True)
    if run.returncode != 0:
        raise Refused(f"git {arguments[0]}: {run.stderr.strip().splitlines()[0]}")
    return run.stdout


def _suites_in(path):
    return set(re.findall(r"^TEST(?:_F|_P)?\(\s*(\w+),", path.read_text(), re.MULTILINE))


class Change:
    """All that the working tree has changed since it parted from a commit."""

    def __init__(self, root, base):
        self.paths = {*_git(root, "diff", "--name-only", "--no-renames", "--merge-base", base, "--").splitlines(),
                      *_git(root, "ls-files", "--others", "--exclude-standard").splitlines()}
        tests = [root / path for path in self.paths if path.endswith("_test.cpp") and (root / path).exists()]
        self.suites = set().union(*map(_suites_in, tests))

    def touches(self, mutant, files):
        """Its patch, the files that it names or is applied to, or the file of its test."""
        killer = mutant.killer or ""
        paths = {f"tests/mutants/{mutant.name}.patch", *files, *(hunk.path for hunk in mutant.hunks),
                 *re.findall(r"tests/[\w/.-]+", killer)}
        return bool(paths & self.paths or self.suites.intersection(re.findall(r"(\w+)\.", killer)))


def command_of(root, test):
    """The command that runs a test which is named as Suite.Name. Anything else is a command already."""
    named = re.fullmatch(r"(\w+)\.[\w*]+", test)
    if not named:
        return test
    folders = {path.parent for path in root.glob("tests/**/*_test.cpp") if named[1] in _suites_in(path)}
    programs = sorted({"scenario": "scenarios", "sim": "simulator_test"}.get(folder.name, f"unit_{folder.name}")
                      for folder in folders)
    if len(programs) != 1:
        raise Refused(f"the suite {named[1]} is in {' and '.join(programs) or 'no program'}: give the whole command")
    return f"build/bin/{programs[0]} --gtest_filter='{test}'"


def write_mutant(root, name, test, bug):
    """Moves the unstaged changes out of the working tree and into the patch, so none is lost. Returns the name."""
    patch = root / f"tests/mutants/{name}.patch"
    if not re.fullmatch(r"[a-z0-9-]+", name):
        raise Refused("a mutant's name is made of lower-case letters, digits and hyphens")
    if patch.exists():
        raise Refused(f"there is a mutant {name} already")
    killer = command_of(root, test)
    diff = _git(root, "diff", "-U1", "--no-color", "--no-ext-diff", "--src-prefix=a/", "--dst-prefix=b/")
    if not diff:
        raise Refused("there is no unstaged change: stage your work, and then break the check")
    paths = _git(root, "diff", "--name-only").splitlines()
    if tests := [path for path in paths if path.startswith("tests/")]:
        raise Refused(f"{tests[0]} has unstaged changes, and a mutant changes no test: stage them first")
    patch.write_text(f"{' '.join(bug.split())}\nKilled-by: {killer}\n\n{diff}")
    _git(root, "apply", "--reverse", input=diff)
    print(f"moved the unstaged changes of {' '.join(paths)} into {patch.relative_to(root)}")
    return name
