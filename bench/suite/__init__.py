"""The parts of trial.py and measure.py. They drive a cluster through the harness of the tests."""

import os
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

sys.path.insert(0, str(ROOT / "tests" / "cluster"))
os.environ.setdefault("KEELHOLD_TOOLS", str(ROOT / "build"))
