"""What reads give. Fields have the names of openapi.yaml, and amounts are in minor units."""

from dataclasses import dataclass
from datetime import datetime
from typing import Literal

AccountState = Literal["active", "debits_blocked", "frozen", "closed"]


@dataclass(frozen=True, kw_only=True)
class Party:
    """A member's customer. Only a creditor has `routing`. The other two are missing if the envelope does not open."""

    routing: str | None = None  # nine digits
    account: str | None = None  # as that member writes it: 1 to 34 ASCII characters
    name: str | None = None  # up to 70 bytes of UTF-8


@dataclass(frozen=True, kw_only=True)
class Details:
    """What may go with a payment. A capture, void or expiry has `hold`, and a return has `original` and `code`.

    A payment by routing number has `creditor`, and so has the answer that ends it. An offer has `wait`.
    """
    reference: str = ""
    credit_member: int | None = None
    end_to_end_id: str | None = None
    remittance: str | None = None
    timeout: int | None = None
    hold: int | None = None
    original: int | None = None
    code: str | None = None
    creditor: Party | None = None
    debtor: Party | None = None
    envelope: Literal["unreadable"] | None = None
    wait: int | None = None


@dataclass(frozen=True, kw_only=True)
class Movement(Details):
    debit: int
    credit: int
    amount: int


@dataclass(frozen=True, kw_only=True)
class StatementLine(Movement):
    """It has `gateway` (the book) and `id` if your own member made the call."""
    position: int
    time: datetime
    type: str = "transfer"
    false_original: int | None = None  # of a transfer whose payer falsely called it a return of that position
    unchecked: bool = False  # of a return or an answer whose original could not be read in time
    gateway: int | None = None
    id: int | None = None


@dataclass(frozen=True, kw_only=True)
class StatementPage:
    transfers: list[StatementLine]
    next_cursor: str | None = None


@dataclass(frozen=True, kw_only=True)
class Balance:
    """As it was after exactly the journal's entries below `position`. `balance` includes what is reserved."""
    account: int
    balance: int
    reserved: int
    available: int
    state: AccountState
    position: int


@dataclass(frozen=True, kw_only=True)
class Member:
    """`sequence` is its last event's, and `window` is the open one."""
    member: int
    status: Literal["active", "suspended"]
    sequence: int
    window: int
    debt: int
    net_debit_cap: int | None
    max_accounts: int
    max_holds: int
    max_returns: int


@dataclass(frozen=True, kw_only=True)
class Listing:
    member: int
    name: str
    routing: str
    envelope_key: str
    inbox_only: bool


@dataclass(frozen=True, kw_only=True)
class TokenRights:
    name: str
    rights: list[str]


@dataclass(frozen=True, kw_only=True)
class Rights:
    """Those of the gateway's key. A call needs its right in the token too."""

    gateway: int
    rights: list[str]
    max_paid: int | None = None
    paid_in_window: int | None = None
    token: TokenRights | None = None


@dataclass(frozen=True, kw_only=True)
class Total:
    """Of payments to or from other members."""
    count: int
    sum: int


@dataclass(frozen=True, kw_only=True)
class WindowTotals:
    """`net` is received less paid."""
    window: int
    paid: Total
    received: Total
    net: int
    funded: int
    defunded: int


@dataclass(frozen=True, kw_only=True)
class Window(WindowTotals):
    state: Literal["open", "closed", "settled"]
    position: int | None = None


@dataclass(frozen=True, kw_only=True)
class Health:
    cluster: str
    gateway: int
    position: int
    unsettled: int
