"""What `recover --json` reports."""

from .trace import Shape


def kept_entries(findings):
    """Those of the lost cluster. A recovery adds its own, and one for each book."""
    return findings["entries"] - 1 - Shape().gateways
