"""Images for tests, made of the build's."""

import re
import shutil

SEAT_GROUPS = 4


def copy_compilation(source, target, group=None):
    """As if it were another build: its programs get new digests, and serve `group` if one is given."""
    shutil.copytree(source, target)
    for program in target.glob("*.o"):
        content = program.read_bytes()
        if group is not None:
            content = re.sub(rb"(?<=keelhold_seat_group_)\d", b"%d" % group, content)
        program.write_bytes(content + target.name.encode())


def copy_images(source, target, prefix):
    for compilation in source.iterdir():
        copy_compilation(compilation, target / (prefix + compilation.name))
