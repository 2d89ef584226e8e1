"""Images for tests, made of the build's."""

import re
import shutil
import subprocess

SEAT_GROUPS = 4


def copy_compilation(source, target, group=None):
    """As if it were another build: its programs get new digests, and serve `group` if one is given."""
    shutil.copytree(source, target)
    for program in target.glob("*.o"):
        content = program.read_bytes()
        if group is not None:
            content = re.sub(rb"(?<=keelhold_seat_group_)\d", b"%d" % group, content)
        program.write_bytes(content + target.name.encode())


def small_images(target, prefix):
    """Programs that link and do nothing, for a cluster that is not started on them."""
    source = 'char marks[] = "keelhold_seat_group_0 keelhold_stores_format_3_"; int main(void) { return 0; }'
    program = subprocess.run(["clang-19", "-fPIE", "-c", "-xc", "-", "-o", "-"], input=source.encode(),
                             capture_output=True, check=True).stdout
    for group in range(SEAT_GROUPS):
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
