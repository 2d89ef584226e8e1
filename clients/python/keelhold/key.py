"""Idempotency keys."""

import time
import uuid


def new_key() -> str:
    """A UUIDv7 (RFC 9562). Its date lets a gateway with an empty disk pay it within seconds."""
    date = f"{time.time_ns() // 1_000_000:012x}"
    return f"{date[:8]}-{date[8:]}-7{str(uuid.uuid4())[15:]}"
