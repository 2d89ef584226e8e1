"""The retry loop. ../../retry-cases.json holds it and the TypeScript client's to the same rules."""

import inspect
import json
import math
import random
import secrets
import ssl
import time
import traceback
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from http.client import HTTPException, HTTPResponse
from itertools import pairwise
from typing import Any, Generic, TypeVar

from .connections import Connections

T = TypeVar("T")

FIRST_PAUSE = 0.05
MAX_PAUSE = 2.0
# Longer than a gateway's default timeout, so that only one that hangs is given up.
ATTEMPT_TIMEOUT = 15.0
# A socket takes no infinite timeout.
MAX_TIMEOUT = 86400.0
PROBLEM_PREFIX = "urn:keelhold:problem:"


class ProblemError(Exception):
    """The gateway refused a request. `kind` is such as "bad-field" or "cursor-lost", and the message says what to change."""

    def __init__(self, problem: Mapping[str, Any]) -> None:
        super().__init__(problem)
        self.problem = problem
        self.kind: str = problem["type"].removeprefix(PROBLEM_PREFIX)
        self.status = int(problem["status"])
        self.pointer: str | None = problem.get("pointer")

    def __str__(self) -> str:
        return f"{self.problem.get('title')}. {self.problem.get('detail')}"


class UnavailableError(Exception):
    """No gateway answered a read in time."""


@dataclass
class Attempts(Generic[T]):
    count: int = 0
    trouble: str = ""
    answer: T | None = None  # of the last 2xx
    refusal: ProblemError | None = None


class Transport:
    def __init__(self, urls: Sequence[str], headers: Mapping[str, str], patience: float, attempt_timeout: float | None,
                 tls: ssl.SSLContext | None) -> None:
        self._gateways = [Connections(url, tls) for url in urls]
        self.urls = [gateway.url for gateway in self._gateways]
        if not urls:
            raise ValueError("Give the URL of at least one gateway.")
        if attempt_timeout is None:
            attempt_timeout = ATTEMPT_TIMEOUT
        if math.isnan(patience) or not attempt_timeout > 0:
            raise ValueError("patience must be a number of seconds, and attempt_timeout a positive one.")
        self._patience = patience
        self._attempt_timeout = attempt_timeout
        self._current = 0
        self._headers = headers

    def close(self) -> None:
        for gateway in self._gateways:
            gateway.close()

    def insist(self, path: str, parse: Callable[[Any], T], *, key: str | None = None, body: object = None, wait: int = 0,
               lasts: int = 0) -> Attempts[T]:
        """Repeats a request until it gets a 200 or is refused, or patience ends. With a key, or a NACHA file's bytes, it is a POST.

        Only the first attempt asks the gateway to `wait`, since a proxy may have cut it off for that. A body that makes the gateway
        wait says in `lasts` for how many seconds.
        """
        headers = {} if key is None else {"Idempotency-Key": key, "Content-Type": "application/json"}
        content = None if key is None else json.dumps(body).encode()
        if isinstance(body, bytes):
            headers, content = {"Content-Type": "application/x-nacha"}, body
        deadline = time.monotonic() + self._patience + wait + lasts
        attempts: Attempts[T] = Attempts()
        pause, turn = FIRST_PAUSE, self._current
        while True:
            attempts.count += 1
            timeout = max(min(deadline - time.monotonic(), self._attempt_timeout + wait + lasts, MAX_TIMEOUT), 0.001)
            target, wait = f"{path}&wait={wait}" if wait else path, 0
            try:
                status, attempts.answer = _exchange(self._gateways[turn], target, {**self._headers, **headers}, content, timeout, parse)
                if status == 200:
                    return attempts
            except ProblemError as error:
                attempts.trouble = str(error)
                if error.status < 500:
                    attempts.refusal = error
                    return attempts
            except (HTTPException, OSError) as error:
                _raise_if_from_a_signal_handler(error)
                attempts.trouble = f"{type(error).__name__}: {error}"
            if time.monotonic() + pause >= deadline:
                return attempts
            if attempts.count % len(self.urls) == 0:
                time.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, MAX_PAUSE)
            self._current = turn = (turn + 1) % len(self.urls)


def _raise_if_from_a_signal_handler(error: Exception) -> None:
    """Its type cannot tell, since a socket raises TimeoutError too. But a handler is given the frame that it interrupts."""
    for (interrupted, _), (frame, _) in pairwise(traceback.walk_tb(error.__traceback__)):
        names, rest, _, values = inspect.getargvalues(frame)
        others = values.get(rest) if rest else None
        if any(one is interrupted for one in (*map(values.get, names), *(others if isinstance(others, tuple) else ()))):
            raise error
    # cattrs wraps whatever is raised while it parses.
    if isinstance(error, ExceptionGroup):
        for inner in error.exceptions:
            _raise_if_from_a_signal_handler(inner)


def _exchange(gateway: Connections, path: str, headers: Mapping[str, str], content: bytes | None, timeout: float,
              parse: Callable[[Any], T]) -> tuple[int, T]:
    """Raises a ProblemError only for the gateway's own word. What a proxy says tells nothing about a payment."""
    tag = secrets.token_hex(16)
    with gateway.borrow(timeout) as connection:
        connection.request("GET" if content is None else "POST", gateway.path + path, content, {**headers, "Request-Tag": tag})
        with connection.getresponse() as response:
            # A gateway of release 0.3.2 echoes none. Then only `parse` can tell.
            if response.getheader("Request-Tag", tag) != tag:
                raise HTTPException("the answer is to another request")
            answer = _answer_in(response, parse)
    if isinstance(answer, ProblemError):
        raise answer
    return response.status, answer


def _answer_in(response: HTTPResponse, parse: Callable[[Any], T]) -> T | ProblemError:
    media_type, content = response.headers.get_content_type(), response.read()
    foreign = HTTPException(f"HTTP {response.status}, and no gateway's answer to this request")
    try:
        if 200 <= response.status < 300:
            return parse(json.loads(content) if media_type == "application/json" else content.decode())
        problem = ProblemError(json.loads(content))
    except (ValueError, LookupError, TypeError, AttributeError, ArithmeticError, RecursionError, ExceptionGroup) as error:
        _raise_if_from_a_signal_handler(error)
        raise foreign from error
    if media_type == "application/problem+json" and problem.problem["type"].startswith(PROBLEM_PREFIX):
        return problem
    raise foreign
