"""Between the classes of this package and a gateway's JSON, in which every 64-bit number is a string."""

import operator
from datetime import datetime
from typing import Any, TypeVar, cast

import cattrs

from .events import (AccountEvent, DeclinedEvent, Event, EventPage, FundingEvent, LimitsEvent, ListingEvent, OtherEvent, PaymentEvent,
                     WindowEvent)
from .outcomes import (Accept, Declined, Discarded, Hold, Opened, Outcome, Payment, Pending, Reject, Routed, RoutedPayment, Settled,
                       StateChanged, Unknown, Voided)
from .readings import Party

T = TypeVar("T")
Json = dict[str, Any]

OUTCOMES: dict[str, type[Outcome]] = {
    "settled": Settled, "pending": Pending, "declined": Declined, "discarded": Discarded, "unknown": Unknown}
EVENTS: dict[str, type[Event]] = {
    **dict.fromkeys(["transfer", "hold", "capture", "void", "expiry", "return"], PaymentEvent),
    "funding": FundingEvent, "defunding": FundingEvent, "opening": AccountEvent, "account_state": AccountEvent,
    "limits": LimitsEvent, "listing": ListingEvent, "window": WindowEvent}
LIMITS = "net_debit_cap", "max_accounts", "max_holds", "max_returns"

_converter = cattrs.Converter()
_converter.register_structure_hook(datetime, lambda text, _: datetime.fromisoformat(text))


def digits(number: int) -> str:
    """A float or a Decimal is refused, since 25.00 could mean 25 or 2500."""
    if isinstance(number, bool) or not hasattr(number, "__index__"):
        raise TypeError(f"Give an int, and an amount in minor units, not {number!r}.")
    return str(operator.index(number))


def payment_json(payment: Payment | Hold) -> Json:
    json = vars(payment) | {"debit": digits(payment.debit), "credit": digits(payment.credit), "amount": digits(payment.amount)}
    if isinstance(payment, Hold):
        json |= {"pending": True, "timeout": digits(payment.timeout)}
    return _present(json)


def routed_json(payment: RoutedPayment) -> Json:
    json = {name: _present(vars(value)) if isinstance(value, Party) else value for name, value in vars(payment).items()}
    return _present(json) | {name: digits(json[name]) for name in ("debit", "amount", "wait") if json[name] is not None}


def answer_json(answer: Accept | Reject) -> Json:
    if isinstance(answer, Accept):
        return {"payment": digits(answer.payment), "credit": digits(answer.credit)}
    return {"payment": digits(answer.payment), "reject": answer.code}


def _present(json: Json) -> Json:
    return {name: value for name, value in json.items() if value is not None}


def structure(json: Json, kind: type[T]) -> T:
    return _converter.structure(json, kind)


def outcome_from(json: Json) -> Outcome:
    if "creditor" in json and json["status"] != "declined":
        kind: type[Outcome] = Routed
    elif json["status"] == "done":
        kind = Voided if "hold" in json else StateChanged if "state" in json else Opened
    else:
        kind = OUTCOMES[json["status"]]
    return cast(Outcome, structure(json, kind))


def event_from(json: Json) -> Event:
    if json["status"] == "declined":
        return structure(json, DeclinedEvent if "reason" in json else OtherEvent)
    if json["type"] == "limits":
        json = json | {"changes": {name: json[name] for name in LIMITS if name in json}}
    return structure(json, EVENTS.get(json["type"], OtherEvent))


def page_from(json: Json) -> EventPage:
    return EventPage(events=[event_from(event) for event in json["events"]], next_after=json["next_after"])
