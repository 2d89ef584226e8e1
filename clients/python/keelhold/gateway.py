"""A client of `keelhold gateway`, as ../../openapi.yaml describes it."""

import re
import ssl
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, Literal, TypeVar
from urllib.parse import quote, urlencode

from .echoes import check_answer, check_payment, check_reading, check_verdict
from .events import Event, EventPage
from .forms import Json, answer_json, digits, event_from, outcome_from, page_from, payment_json, routed_json, structure
from .nacha import NachaExport, NachaReport
from .outcomes import (Accept, AlreadyDecided, Declined, Discarded, Hold, Opened, Outcome, Payment, Pending, Reject, Routed, RoutedPayment,
                       Settled, StateChanged, Unknown, Voided)
from .past import PastReads
from .readings import AccountState, Balance, Health, Listing, Member, Rights, StatementLine, StatementPage, Window
from .transport import Attempts, Transport, UnavailableError

T = TypeVar("T")
NoSuccess = Declined | Discarded | Unknown

LINES_PER_PAGE = 200
EVENTS_PER_PAGE = 1000
FOLLOW_WAIT = 20
# How much longer than other requests a NACHA file may take.
NACHA_BYTES_PER_SECOND = 1_000_000
NACHA_EXPORT_SECONDS = 120
# After a poll has failed, a follower's wait is halved. It then takes 70 polls to double again.
FOLLOW_WAIT_GROWTH = 1.01
FINAL_KINDS = ("bad-field", "idempotency-key-reused")


class Gateway(PastReads):
    """One member's gateways. Threads may share it, and so may processes that are forked from its own.

    Each call with a `key` executes at most once for that key. Make it with new_key(), and store it with the order before calling.
    After Unknown or a crash, call again with it. Such a call raises only if it is sure to have done nothing, which says nothing about an
    earlier call with the key. After any other refusal the outcome is Unknown, with the reason in `detail`: a proxy may have sent the
    request twice, and shown only the second answer.

    A read raises ProblemError if it is refused, and UnavailableError once patience ends.
    """

    def __init__(self, url: str | Sequence[str] = "http://127.0.0.1:8470", *, token: str | None = None, book: int | None = None,
                 patience: float = 60, attempt_timeout: float | None = None, tls: ssl.SSLContext | None = None) -> None:
        """A request that fails, or meets silence for `attempt_timeout` (15 s), is repeated: at the next URL, if there are several.

        A call keeps retrying for `patience` seconds, which may be math.inf. `book` is a gateway's number, and names the space of keys
        and ids. The default is the member's first. A key must keep its book.
        """
        if token is not None and not re.fullmatch("[!-~]+", token):
            raise ValueError("The token is empty, or has a space or a line's end: give only its word, or leave it out.")
        headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        if book is not None:
            headers["Keelhold-Gateway"] = digits(book)
        self._transport = Transport([url] if isinstance(url, str) else url, headers, patience, attempt_timeout, tls)

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> "Gateway":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def transfer(self, key: str, payment: Payment) -> Settled | NoSuccess:
        if isinstance(payment, Hold):
            raise TypeError("Place a Hold with hold().")
        return self._call("/v1/transfers", key, payment_json(payment), Settled)

    def pay(self, key: str, payment: RoutedPayment) -> Routed | NoSuccess:
        """Pays another member's customer. An offer's call returns once it is `settled`, `rejected` or `expired`."""
        body = routed_json(payment)
        attempts = self._post("/v1/payments", key, body, lambda json: _expect(check_payment(json, body), Routed), payment.wait or 0)
        return _outcome_of(attempts, attempts.answer)

    def pay_nacha(self, file: bytes, *, debit: int | None = None, rest: bool = False, dry_run: bool = False,
                  earlier: Literal["none"] | None = None) -> NachaReport | Unknown:
        """Pays a NACHA file once, however often it is sent. With `rest`, you undertake to hand `rest_file` to your ACH operator.

        With `earlier`, you vouch that no run before the last recovery gave a rest or a returns file.
        """
        if not isinstance(file, bytes):
            raise TypeError("Give the file's bytes.")
        query = {"rest": str(rest).lower(), "dry_run": str(dry_run).lower()} | ({} if debit is None else {"debit": digits(debit)})
        if earlier is not None:
            query["earlier"] = earlier
        attempts = self._transport.insist(f"/v1/nacha?{urlencode(query)}", lambda json: structure(json, NachaReport), body=file,
                                          lasts=len(file) // NACHA_BYTES_PER_SECOND)
        _raise_if_no_copy_can_execute(attempts)
        return _outcome_of(attempts, attempts.answer)

    def export_nacha(self, window: int) -> NachaExport:
        """The payments and returns that came in a closed window."""
        return self._answer_of(self._transport.insist(
            f"/v1/windows/{digits(window)}/nacha", lambda json: structure(check_reading(json, {"window": digits(window)}), NachaExport),
            lasts=NACHA_EXPORT_SECONDS))

    def answer(self, key: str, answers: Iterable[Accept | Reject]) -> Sequence[Settled | Voided | NoSuccess]:
        """Ends up to 1,000 offers to your member. Credit a customer only once its acceptance is Settled."""
        def parse(json: Json) -> Settled | Voided | NoSuccess:
            if json["status"] == "done":
                return structure(json, Voided)
            return _expect(json, Settled)

        sent = [answer_json(answer) for answer in answers]
        attempts = self._post("/v1/answers", key, {"answers": sent},
                              lambda json: [parse(check_answer(*pair)) for pair in zip(json["answers"], sent, strict=True)])
        return [_outcome_of(attempts, attempts.answer[index] if attempts.answer else None) for index in range(len(sent))]

    def hold(self, key: str, hold: Hold) -> Pending | NoSuccess:
        """Reserves the money until it is captured or voided, or expires."""
        if not isinstance(hold, Hold):
            raise TypeError("Give a Hold: a Payment would settle at once.")
        return self._call("/v1/transfers", key, payment_json(hold), Pending)

    def batch(self, key: str, payments: Iterable[Payment | Hold], *, atomic: bool = False) -> Sequence[Settled | Pending | NoSuccess]:
        """Up to 1,000. They execute in order, and each has its own outcome, unless they are `atomic`."""
        def parse(json: Json) -> Settled | Pending | NoSuccess:
            if json["status"] == "pending":
                return structure(json, Pending)
            return _expect(json, Settled)

        transfers = [payment_json(payment) for payment in payments]
        body = {"transfers": transfers, "atomic": atomic}
        attempts = self._post("/v1/batches", key, body,
                              lambda json: [parse(check_verdict(*pair)) for pair in zip(json["transfers"], transfers, strict=True)])
        return [_outcome_of(attempts, attempts.answer[index] if attempts.answer else None) for index in range(len(transfers))]

    def capture(self, key: str, hold: int, amount: int | None = None) -> Settled | NoSuccess:
        """Pays all or part of the hold at that position, and frees the rest. Either party may, once."""
        body = {} if amount is None else {"amount": digits(amount)}
        return self._call(f"/v1/entries/{digits(hold)}/capture", key, body, Settled, hold=digits(hold))

    def void_hold(self, key: str, hold: int) -> Voided | NoSuccess:
        """Frees the hold at that position. Only the payee may."""
        return self._call(f"/v1/entries/{digits(hold)}/void", key, {}, Voided, hold=digits(hold))

    def return_payment(self, key: str, original: int, amount: int, code: str, *, reference: str | None = None,
                       remittance: str | None = None) -> Settled | NoSuccess:
        """Pays back all or part of the transfer or capture that you received at that position. `code` is such as "AC04"."""
        body = {"amount": digits(amount), "code": code, "reference": reference, "remittance": remittance}
        return self._call(f"/v1/entries/{digits(original)}/returns", key, body, Settled, original=digits(original))

    def open_accounts(self, key: str, count: int = 1, *, reference: str | None = None) -> Opened | NoSuccess:
        return self._call("/v1/accounts", key, {"count": digits(count), "reference": reference}, Opened)

    def set_account_state(self, key: str, account: int, state: AccountState) -> StateChanged | NoSuccess:
        return self._call(f"/v1/accounts/{digits(account)}/state", key, {"state": state}, StateChanged, account=digits(account))

    def cancel(self, key: str) -> Discarded | AlreadyDecided | Unknown:
        """Gives up a call whose outcome is unknown."""
        def parse(json: Json) -> Discarded | Unknown:
            if json["status"] not in ("unknown", "discarded"):
                raise ValueError("that is no outcome of a cancellation")
            return structure(json, Unknown) if json["status"] == "unknown" else structure(json, Discarded)

        attempts = self._post("/v1/cancellations", key, {}, parse)
        if attempts.refusal and attempts.refusal.kind == "already-decided":
            return AlreadyDecided()
        return _outcome_of(attempts, attempts.answer)

    def look_up(self, id: int | str) -> Outcome:
        """Give the id as it was told."""
        return self._read(f"/v1/transfers/{quote(str(id), safe='')}", outcome_from)

    def receipt(self, id: int | str) -> str:
        """A fresh proof of the verdict, for verify_receipt(). It shows your book and id."""
        return self._read(f"/v1/transfers/{quote(str(id), safe='')}/receipt", _receipt_from)

    def entry(self, position: int) -> Event:
        """The event at that position, if it names your member."""
        return self._read(f"/v1/entries/{digits(position)}", lambda json: event_from(check_reading(json, {"position": digits(position)})))

    def entry_receipt(self, position: int) -> str:
        """A fresh proof of that event, for either party. It shows nobody's ids, so it is safe to hand on."""
        return self._read(f"/v1/entries/{digits(position)}/receipt", _receipt_from)

    def events(self, after: str | int = "0", *, limit: int = 100, wait: int = 0) -> EventPage:
        """One page of your member's feed, oldest first. It waits up to `wait` seconds for an event."""
        return self._read(_events_path(after, limit), page_from, wait)

    def follow(self, after: str | int = "0") -> Iterator[EventPage]:
        """Every page of the feed after that cursor, without end.

        Store a page's `next_after` in the transaction that posts its events, and start from it again after a crash or an error.
        """
        wait: float = FOLLOW_WAIT
        while True:
            attempts = self._transport.insist(_events_path(after, EVENTS_PER_PAGE), page_from, wait=int(wait))
            page = self._answer_of(attempts)
            wait = max(wait / 2, 1) if attempts.count > 1 else min(wait * FOLLOW_WAIT_GROWTH, FOLLOW_WAIT)
            if page.events:
                yield page
            after = page.next_after

    def balance(self, account: int) -> Balance:
        return self._read_as(f"/v1/accounts/{digits(account)}/balance", Balance, account=digits(account))

    def statement(self, account: int) -> Iterator[StatementLine]:
        """The account's settled payments, newest first, fetched as they are needed."""
        query = {"limit": str(LINES_PER_PAGE)}
        while True:
            page = self._read_as(f"/v1/accounts/{digits(account)}/statement?{urlencode(query)}", StatementPage)
            yield from page.transfers
            if page.next_cursor is None:
                return
            query["cursor"] = page.next_cursor

    def member(self) -> Member:
        return self._read_as("/v1/member", Member)

    def members(self) -> list[Listing]:
        """Those that can be paid by routing number."""
        return self._read("/v1/members", lambda json: structure(json["members"], list[Listing]))

    def rights(self) -> Rights:
        return self._read_as("/v1/rights", Rights)

    def window(self, number: int) -> Window:
        return self._read_as(f"/v1/windows/{digits(number)}", Window, window=digits(number))

    def health(self) -> Health:
        """Returns once one of the gateways can pay."""
        return self._read_as("/v1/health", Health)

    def _read_as(self, path: str, kind: type[T], **asked: str) -> T:
        return self._read(path, lambda json: structure(check_reading(json, asked), kind))

    def _read(self, path: str, parse: Callable[[Any], T], wait: int = 0) -> T:
        return self._answer_of(self._transport.insist(path, parse, wait=wait))

    def _answer_of(self, attempts: Attempts[T]) -> T:
        if attempts.answer is None:
            raise attempts.refusal or UnavailableError(f"No answer from {' or '.join(self._transport.urls)}: {attempts.trouble}")
        return attempts.answer

    def _call(self, path: str, key: str, body: Json, success: type[T], **in_path: str) -> T | NoSuccess:
        attempts = self._post(path, key, body, lambda json: _expect(check_verdict(json, body | in_path), success))
        return _outcome_of(attempts, attempts.answer)

    def _post(self, path: str, key: str, body: Json, parse: Callable[[Any], T], lasts: int = 0) -> Attempts[T]:
        if not isinstance(key, str) or not re.fullmatch("[!-~]{1,255}", key):
            raise TypeError("The idempotency key must be a string of 1 to 255 ASCII characters without spaces.")
        attempts = self._transport.insist(path, parse, key=key, body=body, lasts=lasts)
        _raise_if_no_copy_can_execute(attempts)
        return attempts


def _raise_if_no_copy_can_execute(attempts: Attempts[Any]) -> None:
    """A refusal speaks for its own attempt, and a proxy may have made others. It covers those only if no state of the ledger lifts it."""
    refusal = attempts.refusal
    if refusal and attempts.count == 1 and (refusal.kind in FINAL_KINDS or refusal.problem.get("final") is True):
        raise refusal


def _events_path(after: str | int, limit: int) -> str:
    return "/v1/events?" + urlencode({"after": after, "limit": limit})


def _outcome_of(attempts: Attempts[Any], told: T | None) -> T | Unknown:
    """`told` is from the last 2xx. A later refusal keeps its id, and says what to change."""
    if told is not None and not attempts.refusal:
        return told
    preface = "It may have executed, or yet execute: keep its key. One attempt was refused: " if attempts.refusal else ""
    return Unknown(detail=preface + attempts.trouble, id=told.id if isinstance(told, Unknown) else None)


def _expect(json: Json, success: type[T]) -> T | NoSuccess:
    outcome = outcome_from(json)
    if isinstance(outcome, (Declined, Discarded, Unknown)) or isinstance(outcome, success):
        return outcome
    raise ValueError(f"{outcome.status} is no outcome of this call")


def _receipt_from(text: object) -> str:
    if isinstance(text, str) and text.startswith("keelhold-receipt"):
        return text
    raise ValueError("that is no receipt")
