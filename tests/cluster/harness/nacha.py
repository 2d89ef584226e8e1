"""NACHA files, made and read by the format's own rules. It shares nothing with src/nacha."""

from typing import NamedTuple

from .listings import ROUTING

STRANGER = "061000146"  # no member's


class Entry(NamedTuple):
    routing: str
    account: str
    amount: int
    code: int = 22
    name: str = "ADA BYRON"
    identification: str = "EMP-1"
    addenda: str = ""  # a whole record, from its type code on
    trace: str = ""

    def returned(self, reason: str = "R03", payer: str = ROUTING[0]) -> "Entry":
        addenda = f"99{reason}{self.trace}{'':6}{self.routing[:8]}"
        return self._replace(routing=payer, code=self.code - 1, addenda=addenda, trace="")


def totals(entries: list[Entry], count_width: int) -> str:
    debits, credits = (sum(one.amount for one in entries if (one.code % 10 < 5) == side) for side in (False, True))
    count = sum(2 if one.addenda else 1 for one in entries)
    return f"{count:0{count_width}}{sum(int(one.routing[:8]) for one in entries) % 10**10:010}{debits:012}{credits:012}"


def nacha(*batches: list[Entry], modifier: str = "A", created: str = "250106", effective: str = "250107", bank: str = ROUTING[0],
          entry_class: str = "PPD") -> str:
    """Trace numbers begin anew in each batch."""
    lines = [f"101 {bank} {bank}{created}0900{modifier}094101{'FIRST CU':23}ACME PAYROLL"]
    for number, entries in enumerate(batches, 1):
        lines.append(f"5200{'ACME':36}1234567890{entry_class}{'PAYROLL':16}{effective}   1{bank[:8]}{number:07}")
        for place, one in enumerate(entries, 1):
            trace = one.trace or f"{bank[:8]}{place:07}"
            lines.append(f"6{one.code}{one.routing}{one.account:17}{one.amount:010}{one.identification:15}{one.name:24}"
                         f"{int(bool(one.addenda))}{trace}")
            if one.addenda:
                lines.append(f"7{one.addenda:82}0001{trace[8:]}" if one.addenda.startswith("05") else f"7{one.addenda:78}{trace}")
        lines.append(f"8200{totals(entries, 6)}1234567890{'':25}{bank[:8]}{number:07}")
    lines.append(f"9{len(batches):06}{len(lines) // 10 + 1:06}{totals([one for batch in batches for one in batch], 8)}")
    return "".join(f"{line:94}\n" for line in lines + ["9" * 94] * (-len(lines) % 10))


def entries_in(text: str) -> list[Entry]:
    """It asserts every control, and that trace numbers rise in each batch."""
    lines = text.splitlines()
    assert {len(line) for line in lines} == {94} and len(lines) % 10 == 0 and text.isascii() and lines[0].startswith("101")
    entries: list[Entry] = []
    batches = first = 0
    for index, line in enumerate(lines):
        if line[0] == "5":
            head, first, batches = line, len(entries), batches + 1
        elif line[0] == "6":
            more = lines[index + 1]
            assert line[78] == str(int(more[0] == "7")) and (len(entries) == first or entries[-1].trace < line[79:])
            addenda = more[1:83 if more[1:3] == "05" else 79].rstrip() if more[0] == "7" else ""
            entries.append(Entry(line[3:12], line[12:29].rstrip(), int(line[29:39]), int(line[1:3]), line[54:76].rstrip(),
                                 line[39:54].rstrip(), addenda, line[79:]))
        elif line[0] == "8":
            assert line == f"8{head[1:4]}{totals(entries[first:], 6)}{head[40:50]}{'':25}{head[79:87]}{batches:07}"
        elif line[0] == "9":
            assert line.rstrip() == f"9{batches:06}{len(lines) // 10:06}{totals(entries, 8)}"
            assert set("".join(lines[index + 1:])) <= {"9"}
            return entries
    raise AssertionError("it has no file control")
