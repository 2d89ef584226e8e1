"""Drives Keelhold from outside, through its command line and its documented file formats alone."""

from .cluster import Cluster
from .processes import Process, paused
from .programs import KEELHOLD, check_records, keelhold
from .trace import Row, Shape
from .waiting import PATIENCE_S, holds_for, wait_until

__all__ = [
    "KEELHOLD", "PATIENCE_S", "Cluster", "Process", "Row", "Shape",
    "check_records", "holds_for", "keelhold", "paused", "wait_until",
]
