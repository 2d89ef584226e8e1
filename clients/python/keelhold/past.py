"""Searches, past balances and statements of a period. They need a gateway that was started with --index."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import date, datetime
from typing import Any, Literal, TypeVar
from urllib.parse import quote, urlencode

from .echoes import check_reading
from .events import Event
from .forms import Json, digits, event_from, structure
from .readings import Balance, Total

T = TypeVar("T")
# A date means the start of that day in UTC.
Instant = datetime | date

LINES_PER_PAGE = 1000


@dataclass(frozen=True, kw_only=True)
class Hit:
    event: Event
    end: Event | None  # the capture, void or expiry that ended a hold
    returns: list[Event]  # the first 10, of a payment or of its end
    more_returns: bool


@dataclass(frozen=True, kw_only=True)
class Found:
    """With a `next_cursor` there may be older hits. The search covered all events up to the sequence number `complete_to`."""
    hits: list[Hit]
    complete_to: int
    next_cursor: str | None
    unreadable: int  # payments that may be the customer's, whose envelopes do not open
    feed_began: datetime | None  # at an upgrade. No earlier payment is found


@dataclass(frozen=True, kw_only=True)
class PastBalance:
    """If the time has not come, it is not `final`, and `at` is the present."""
    account: int
    balance: int
    at: datetime
    final: bool


@dataclass(frozen=True, kw_only=True)
class StatementEntry:
    event: Event
    change: int
    balance: int  # after it


@dataclass(frozen=True, kw_only=True)
class Statement:
    """If the period has not ended, it is not `final`, and `end` is the present."""
    statement_id: str
    account: int
    start: datetime
    end: datetime
    final: bool
    opening_balance: int
    credits: Total
    debits: Total
    closing_balance: int
    entries: Iterator[StatementEntry]  # oldest first, fetched as they are needed


class PastReads:
    """A part of Gateway. A period is a settlement `window`, or runs from `start` to just before `end`."""

    def _read(self, path: str, parse: Callable[[Any], T], wait: int = 0) -> T:
        raise NotImplementedError

    def find(self, *, reference: str | None = None, end_to_end_id: str | None = None, customer: str | None = None,
             amount: int | None = None, account: int | None = None, signer: int | None = None, original: int | None = None,
             open: bool = False, window: int | None = None, start: Instant | None = None, end: Instant | None = None,
             limit: int = 100, cursor: str | None = None) -> Found:
        """The newest `limit` events that meet all that is given. `customer` is an account in an envelope, and `open` means open holds."""
        query = {"reference": reference, "end_to_end_id": end_to_end_id, "customer": customer, "open": "true" if open else None,
                 **_numbers(amount=amount, account=account, signer=signer, original=original), **_period(window, start, end)}
        hits: list[Hit] = []
        unreadable = 0
        while True:
            page = self._read(_path("/v1/entries", query | {"cursor": cursor} | _numbers(limit=limit - len(hits))), _found_from)
            hits, unreadable, cursor = hits + page.hits, unreadable + page.unreadable, page.next_cursor
            if cursor is None or len(hits) >= limit:
                return Found(hits=hits, complete_to=page.complete_to, next_cursor=cursor, unreadable=unreadable, feed_began=page.feed_began)

    def accounts(self) -> Iterator[Balance]:
        """All of your member's, by rising number, fetched as they are needed."""
        after = None
        while True:
            accounts, after = self._read(_path("/v1/accounts", {"limit": str(LINES_PER_PAGE), "after": after}),
                                         lambda json: (structure(json["accounts"], list[Balance]), json.get("next_after")))
            yield from accounts
            if after is None:
                return

    def balance_at(self, account: int, at: Instant) -> PastBalance:
        return self._read(_path(f"/v1/accounts/{digits(account)}/balance", {"at": _instant(at)}),
                          lambda json: structure(check_reading(json, {"account": digits(account)}), PastBalance))

    def period_statement(self, account: int, *, window: int | None = None, start: Instant | None = None,
                         end: Instant | None = None) -> Statement:
        """Its opening balance plus its credits less its debits is its closing balance."""
        query = _named_period(window, start, end) | {"limit": str(LINES_PER_PAGE)}

        def parse(json: Json) -> tuple[Json, list[StatementEntry]]:
            return json, [StatementEntry(event=event_from(one), change=int(one["change"]), balance=int(one["balance"]))
                          for one in check_reading(json, {"account": digits(account)})["entries"]]

        def read(cursor: str | None) -> tuple[Json, list[StatementEntry]]:
            return self._read(_path(f"/v1/accounts/{digits(account)}/statement", query | {"cursor": cursor}), parse)

        def entries(page: Json, lines: list[StatementEntry]) -> Iterator[StatementEntry]:
            yield from lines
            while "next_cursor" in page:
                page, lines = read(page["next_cursor"])
                yield from lines

        first, lines = read(None)
        return Statement(statement_id=first["statement_id"], account=account, start=datetime.fromisoformat(first["from"]),
                         end=datetime.fromisoformat(first["to"]), final=first["final"], opening_balance=int(first["opening_balance"]),
                         credits=structure(first["credits"], Total), debits=structure(first["debits"], Total),
                         closing_balance=int(first["closing_balance"]), entries=entries(first, lines))

    def statement_file(self, account: int, format: Literal["csv", "camt.053"], *, currency: str | None = None, window: int | None = None,
                       start: Instant | None = None, end: Instant | None = None) -> str:
        """The same as a file, of up to 20,000 lines. camt.053 needs the ledger's `currency`, such as "USD"."""
        def whole(text: object) -> str:
            if isinstance(text, str) and text.startswith("account,time," if format == "csv" else "<?xml") and (
                    ",closing_balance," in text.splitlines()[-1] or text.endswith("</Document>\n")):
                return text
            raise ValueError("that is no whole statement")

        query = _named_period(window, start, end) | {"format": format, "currency": currency}
        return self._read(_path(f"/v1/accounts/{digits(account)}/statement", query), whole)


def _path(path: str, query: dict[str, str | None]) -> str:
    return f"{path}?{urlencode({name: value for name, value in query.items() if value is not None}, quote_via=quote)}"


def _numbers(**numbers: int | None) -> dict[str, str | None]:
    return {name: None if number is None else digits(number) for name, number in numbers.items()}


def _instant(time: Instant) -> str:
    if not isinstance(time, date) or (isinstance(time, datetime) and time.utcoffset() is None):
        raise TypeError(f"Give a date, or a datetime with a time zone, not {time!r}.")
    return time.isoformat()


def _period(window: int | None, start: Instant | None, end: Instant | None) -> dict[str, str | None]:
    return _numbers(window=window) | {name: _instant(time) for name, time in {"from": start, "to": end}.items() if time is not None}


def _named_period(window: int | None, start: Instant | None, end: Instant | None) -> dict[str, str | None]:
    if window is None and start is None and end is None:
        raise TypeError("Give a window, or a start or an end.")
    return _period(window, start, end)


def _found_from(json: Json) -> Found:
    hits = [Hit(event=event_from(one), end=event_from(one["end"]) if "end" in one else None,
                returns=[event_from(back) for back in one.get("returns", [])], more_returns="more_returns" in one)
            for one in json["entries"]]
    return Found(hits=hits, complete_to=int(json["complete_to"]), next_cursor=json.get("next_cursor"), unreadable=json.get("unreadable", 0),
                 feed_began=datetime.fromisoformat(json["feed_began"]) if "feed_began" in json else None)
