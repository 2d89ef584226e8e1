"""The entries of a member's feed."""

from dataclasses import dataclass
from datetime import datetime

from .outcomes import Decline
from .readings import AccountState, Listing, Movement, WindowTotals


@dataclass(frozen=True, kw_only=True)
class Event:
    """It has `gateway` (the book), `id` and `signer` (the gateway whose key signed it) if your own member made the call."""
    sequence: int
    position: int
    time: datetime
    type: str
    status: str
    gateway: int | None = None
    id: int | None = None
    signer: int | None = None

    def balance_changes(self, member: int) -> dict[int, int]:
        """By how much this changed the balance of each of the member's accounts."""
        return {}


@dataclass(frozen=True, kw_only=True)
class PaymentEvent(Event, Movement):
    """A `transfer`, `hold`, `capture`, `void`, `expiry` or `return`. Money moved only if it is `settled`."""
    debit_member: int
    expires_at: datetime | None = None
    false_original: int | None = None  # of a transfer whose payer falsely called it a return of that position
    unchecked: bool = False  # of a return or an answer whose original could not be read in time

    def is_offer_to(self, member: int) -> bool:
        """Whether it asks that member to accept or reject it."""
        return self.type == "hold" and self.wait is not None and self.credit_member == member

    def balance_changes(self, member: int) -> dict[int, int]:
        sides = (self.debit_member, self.debit, -self.amount), (self.credit_member, self.credit, self.amount)
        return {account: change for owner, account, change in sides if owner == member and self.status == "settled"}


@dataclass(frozen=True, kw_only=True)
class FundingEvent(Event):
    """A `funding` or `defunding` by the operators."""
    account: int
    amount: int
    reference: str = ""

    def balance_changes(self, member: int) -> dict[int, int]:
        return {self.account: self.amount if self.type == "funding" else -self.amount}


@dataclass(frozen=True, kw_only=True)
class AccountEvent(Event):
    """An `opening` of `count` accounts from `account` on, or an `account_state`."""
    account: int
    count: int = 1
    state: AccountState = "active"
    reference: str = ""


@dataclass(frozen=True, kw_only=True)
class LimitsEvent(Event):
    """`changes` has only the limits that were set. A `net_debit_cap` of None lifts the cap."""
    changes: dict[str, int | None]


@dataclass(frozen=True, kw_only=True)
class ListingEvent(Event, Listing):
    """The operators have listed your member, or changed its listing."""

    inbox: int


@dataclass(frozen=True, kw_only=True)
class WindowEvent(Event, WindowTotals):
    """A window was closed."""


@dataclass(frozen=True, kw_only=True)
class DeclinedEvent(Event, Decline):
    """One of your own calls, of any type."""


@dataclass(frozen=True, kw_only=True)
class OtherEvent(Event):
    """Any other type, also one that only a later release knows."""
    count: int | None = None
    public_key: str | None = None
    rights: list[str] | None = None
    max_paid: int | None = None


@dataclass(frozen=True, kw_only=True)
class EventPage:
    events: list[Event]
    next_after: str
