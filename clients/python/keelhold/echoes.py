"""Whether an answer is about what was asked. ../../typescript/src/echoes.ts has the same rules."""

from .forms import Json

# A verdict has these only if they were sent.
TERMS = "credit_member", "end_to_end_id", "remittance", "timeout", "wait", "hold", "original", "code", "state"
# The ledger may fill these in.
FIGURES = "debit", "credit", "amount", "account", "count"
REFERENCE_BYTES = 16


def check_verdict(answer: Json, sent: Json) -> Json:
    """`sent` has the request's fields, and any number in its path. Without a verdict, an answer repeats none of them."""
    if answer["status"] in ("unknown", "discarded"):
        return answer
    names = [*TERMS, *(name for name in FIGURES if sent.get(name) is not None)]
    if any(_text(answer, name) != _text(sent, name) for name in names) or _reference(answer) != _reference(sent):
        raise ValueError("that is the verdict on another call")
    return answer


def check_payment(answer: Json, sent: Json) -> Json:
    """For a payment by routing number. A rejection adds a `code`, and an envelope that does not open shows no account."""
    check_verdict(answer | {"code": None}, sent)
    if answer["status"] in ("unknown", "discarded"):
        return answer
    if answer["creditor"] not in (sent["creditor"], {"routing": sent["creditor"]["routing"]}):
        raise ValueError("that is the verdict on another payment")
    return answer


def check_answer(answer: Json, sent: Json) -> Json:
    return check_verdict(answer, {"hold": sent["payment"], "credit": sent.get("credit"), "code": sent.get("reject")})


def check_reading(answer: Json, asked: Json) -> Json:
    if any(_text(answer, name) != _text(asked, name) for name in asked):
        raise ValueError("that is the answer to another read")
    return answer


def _text(fields: Json, name: str) -> str:
    return "" if fields.get(name) is None else str(fields[name])


def _reference(fields: Json) -> str:
    """One that was sent in hexadecimal digits may come back as text."""
    text = _text(fields, "reference")
    return text.lower() if len(text) > REFERENCE_BYTES else text.encode().hex().ljust(2 * REFERENCE_BYTES, "0")
