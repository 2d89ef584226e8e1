"""Images for tests, made of the build's."""

import re
import shutil
import subprocess

SEAT_GROUPS = 4
GROUP_MARK = re.compile(rb"(?<=keelhold_seat_group_)\d")


def copy_compilation(source, target, group=None):
    """As if it were another build: its programs get new digests, and serve `group` if one is given."""
    shutil.copytree(source, target)
    for program in target.glob("*.o"):
        content = program.read_bytes()
        if group is not None:
            content = GROUP_MARK.sub(b"%d" % group, content)
        program.write_bytes(content + target.name.encode())


def images_for_groups(source, target, groups):
    """Those of `source`. Copies of its first stand in for what only `make spare-seats` builds, unless that has been run."""
    target.mkdir()
    missing = set(range(groups))
    for compilation in source.iterdir():
        (target / compilation.name).symlink_to(compilation)
        missing.discard(int(GROUP_MARK.search((compilation / "keelhold-vault.o").read_bytes())[0]))
    for group in missing:
        copy_compilation(source / "clang", target / f"stand-in{group}", group)
    return target


def small_images(target, prefix, groups=SEAT_GROUPS, marks="keelhold_runs_ledger_999_"):
    """Programs that link and do nothing, for a cluster that is not started on them. `marks` tell which ledgers they run."""
    source = f'char marks[] = "keelhold_seat_group_0 keelhold_stores_format_3_ {marks}"; int main(void) {{ return 0; }}'
    program = subprocess.run(["clang-19", "-fPIE", "-c", "-xc", "-", "-o", "-"], input=source.encode(),
                             capture_output=True, check=True).stdout
    for group in range(groups):
        folder = target / f"{prefix}{group}"
        folder.mkdir(parents=True)
        for role in "replica", "vault", "door":
            (folder / f"keelhold-{role}.o").write_bytes(
                program.replace(b"group_0", b"group_%d" % group) + f"{folder.name}{role}".encode())
        for allocator in "a.a", "b.a":
            (folder / allocator).write_text("!<arch>\n")
    return target


def copy_images(source, target, prefix):
    for compilation in source.iterdir():
        copy_compilation(compilation, target / (prefix + compilation.name))
