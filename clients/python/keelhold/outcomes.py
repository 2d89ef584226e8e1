"""What calls take and give. Tell outcomes apart by `status`, or by their class."""

from dataclasses import KW_ONLY, dataclass
from datetime import datetime
from typing import Literal

from .readings import AccountState, Details, Movement, Party


@dataclass(frozen=True)
class Terms:
    debit: int
    credit: int
    amount: int
    _: KW_ONLY
    reference: str | None = None  # up to 16 ASCII characters, or 32 hexadecimal digits
    credit_member: int | None = None  # whose the credit account must be
    end_to_end_id: str | None = None  # 1 to 35 printable ASCII characters
    remittance: str | None = None  # 1 to 140 characters


@dataclass(frozen=True)
class Payment(Terms):
    """The amount is in minor units. The payee sees the texts, and they can never be erased."""


@dataclass(frozen=True, kw_only=True)
class Hold(Terms):
    """A payment that only reserves its amount, for `timeout` seconds: at most 30 days."""
    timeout: int


@dataclass(frozen=True, kw_only=True)
class RoutedPayment:
    """To another member's customer. With `wait`, of 1 to 60 seconds, that member has so long to accept it."""

    debit: int
    amount: int
    creditor: Party
    debtor: Party | None = None
    wait: int | None = None
    reference: str | None = None
    end_to_end_id: str | None = None
    remittance: str | None = None


@dataclass(frozen=True)
class Accept:
    payment: int  # the offer's position
    credit: int  # your account that takes the money


@dataclass(frozen=True)
class Reject:
    payment: int
    code: str  # such as "AC01"


@dataclass(frozen=True, kw_only=True)
class Verdict:
    """One from before the upgrade to format 3 has no time."""
    id: int
    position: int
    time: datetime | None = None


@dataclass(frozen=True, kw_only=True)
class Settled(Verdict, Movement):
    """The money moved, for good."""
    status: Literal["settled"] = "settled"


@dataclass(frozen=True, kw_only=True)
class Pending(Verdict, Movement):
    """The money was reserved. `position` names the hold."""
    expires_at: datetime
    status: Literal["pending"] = "pending"


@dataclass(frozen=True, kw_only=True)
class Routed(Verdict, Details):
    """A payment by routing number that was not declined. Only a `settled` one has moved money.

    An offer's `end_position` is that of the entry that ended it, and a `rejected` one has a `code`. Only look_up() says `pending`.
    """

    status: Literal["settled", "rejected", "expired", "pending"]
    debit: int
    amount: int
    expires_at: datetime | None = None
    end_position: int | None = None


@dataclass(frozen=True, kw_only=True)
class Voided(Verdict, Movement):
    status: Literal["done"] = "done"


@dataclass(frozen=True, kw_only=True)
class Opened(Verdict):
    """The accounts are the `count` numbers from `account` on."""
    account: int
    count: int
    reference: str = ""
    status: Literal["done"] = "done"


@dataclass(frozen=True, kw_only=True)
class StateChanged(Verdict):
    account: int
    state: AccountState
    status: Literal["done"] = "done"


@dataclass(frozen=True, kw_only=True)
class Decline(Details):
    """The reason, with whichever fields were sent."""
    reason: str
    debit: int | None = None
    credit: int | None = None
    amount: int | None = None
    account: int | None = None
    count: int | None = None
    state: AccountState | None = None


@dataclass(frozen=True, kw_only=True)
class Declined(Verdict, Decline):
    """Nothing happened, and this key will always get that answer."""
    status: Literal["declined"] = "declined"


@dataclass(frozen=True, kw_only=True)
class Discarded:
    """The key was cancelled. Nothing has happened under it, and nothing will."""
    id: str
    position: int
    detail: str
    status: Literal["discarded"] = "discarded"


@dataclass(frozen=True, kw_only=True)
class Unknown:
    """No failure: it may have executed, or yet execute. Call again with the same key."""
    detail: str
    id: str | None = None
    status: Literal["unknown"] = "unknown"


@dataclass(frozen=True, kw_only=True)
class AlreadyDecided:
    """It is too late to cancel. Repeat the original call to learn its verdict."""
    status: Literal["already_decided"] = "already_decided"


Outcome = Settled | Pending | Routed | Voided | Opened | StateChanged | Declined | Discarded | Unknown
