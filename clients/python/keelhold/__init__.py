"""A client of `keelhold gateway`, and an offline verifier of receipts. docs/developer/clients.md is the guide."""

from .entry import Entry
from .events import (AccountEvent, DeclinedEvent, Event, EventPage, FundingEvent, LimitsEvent, ListingEvent, OtherEvent, PaymentEvent,
                     WindowEvent)
from .gateway import Gateway
from .key import new_key
from .nacha import NachaExport, NachaReport
from .outcomes import (Accept, AlreadyDecided, Declined, Discarded, Hold, Opened, Payment, Pending, Reject, Routed, RoutedPayment, Settled,
                       StateChanged, Unknown, Voided)
from .past import Found, Hit, PastBalance, Statement, StatementEntry
from .readings import AccountState, Balance, Health, Listing, Member, Party, Rights, StatementLine, Total, Window
from .receipt import Flaw, Proof, ReceiptError, verify_receipt
from .transport import ProblemError, UnavailableError

__all__ = [
    "Accept", "AccountEvent", "AccountState", "AlreadyDecided", "Balance", "Declined", "DeclinedEvent", "Discarded", "Entry", "Event",
    "EventPage", "Flaw", "FundingEvent", "Gateway", "Health", "Hold", "LimitsEvent", "Listing", "ListingEvent", "Member", "Opened",
    "OtherEvent", "Party", "Payment", "PaymentEvent", "Pending", "ProblemError", "Proof", "ReceiptError", "Reject", "Rights", "Routed",
    "RoutedPayment", "Settled", "StateChanged", "StatementLine", "Total", "UnavailableError", "Unknown", "Voided", "Window", "WindowEvent",
    "Found", "Hit", "PastBalance", "Statement", "StatementEntry",
    "NachaExport", "NachaReport", "new_key", "verify_receipt",
]
