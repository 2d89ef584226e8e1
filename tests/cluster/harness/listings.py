"""Members that can be paid by routing number. Member k has the inbox k."""

from .machines import admin, make_key

ROUTING = "121042882", "231380104", "021000021"


def list_member(cluster, member: int, directory=None, generation: int = 0, check: bool = True) -> dict:
    (keys := (directory or cluster.dir) / "envelope-keys").mkdir(exist_ok=True)
    return admin("set-member", "--dir", cluster.dir, "--institution", member, "--name", f"Credit Union {member}",
                 "--routing", ROUTING[member], "--inbox", member, "--envelope-key", make_key(keys / f"{member}-{generation}"), check=check)
