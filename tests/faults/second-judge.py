#!/usr/bin/env python3
"""second-judge.py RECORD JOURNAL: the storm's judge, on one record whose rows share a clock."""
import sys
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "cluster" / "storm"))
from judge import Broken, judge  # noqa: E402

with open(sys.argv[1]) as record, open(sys.argv[2]) as journal:
    shape = SimpleNamespace(**{name: int(value) for name, value in (word.split("=") for word in next(record).split()[3:])})
    try:
        print(dict(judge(shape, journal, [record], stolen=())))
    except Broken as broken:
        sys.exit(str(broken))
