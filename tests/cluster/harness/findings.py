"""What `recover --json` reports."""

from .trace import Shape


def kept_entries(findings):
    """Those of the lost cluster. A recovery that is not Complete adds its own and one for each book, and says so."""
    return findings["entries"] - (1 + Shape().gateways if "void_ids" in "".join(findings["text"]) else 0)
