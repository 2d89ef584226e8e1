"""The retry loop. ../../retry-cases.json holds it and the TypeScript client's to the same rules."""

import json
import math
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import httpx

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
        self.urls = [_base_of(url) for url in urls]
        if not urls:
            raise ValueError("Give the URL of at least one gateway.")
        if attempt_timeout is None:
            attempt_timeout = ATTEMPT_TIMEOUT
        if math.isnan(patience) or not attempt_timeout > 0:
            raise ValueError("patience must be a number of seconds, and attempt_timeout a positive one.")
        self._patience = patience
        self._attempt_timeout = attempt_timeout
        self._current = 0
        # A proxy that the environment names for the web must not get the token.
        self._http = httpx.Client(headers=dict(headers), verify=tls or ssl.create_default_context(), trust_env=False)

    def close(self) -> None:
        self._http.close()

    def insist(self, path: str, parse: Callable[[Any], T], *, key: str | None = None, body: object = None, wait: float = 0) -> Attempts[T]:
        """Repeats a request until it gets a 200 or is refused, or patience ends. With a key it is a POST."""
        method, headers = ("GET", {}) if key is None else ("POST", {"Idempotency-Key": key})
        deadline = time.monotonic() + self._patience + wait
        attempts: Attempts[T] = Attempts()
        pause, turn = FIRST_PAUSE, self._current
        while True:
            attempts.count += 1
            timeout = max(min(deadline - time.monotonic(), self._attempt_timeout + wait, MAX_TIMEOUT), 0.001)
            request = self._http.build_request(method, self.urls[turn] + path, headers=headers, json=body, timeout=timeout)
            try:
                response = self._http.send(request)
                attempts.answer = _answer_in(response, parse)
                if response.status_code == 200:
                    return attempts
            except ProblemError as error:
                attempts.trouble = str(error)
                if error.status < 500:
                    attempts.refusal = error
                    return attempts
            except (httpx.RequestError, OSError) as error:
                attempts.trouble = f"{type(error).__name__}: {error}"
            if time.monotonic() + pause >= deadline:
                return attempts
            if attempts.count % len(self.urls) == 0:
                time.sleep(random.uniform(pause / 2, pause))
                pause = min(2 * pause, MAX_PAUSE)
            self._current = turn = (turn + 1) % len(self.urls)


def _base_of(url: str) -> str:
    base = httpx.URL(url)
    if base.scheme not in ("http", "https") or not base.host or base.query or base.fragment or base.userinfo:
        raise ValueError("The gateway's URL must begin with http:// or https://, and have no query, fragment or user.")
    return url.rstrip("/")


def _answer_in(response: httpx.Response, parse: Callable[[Any], T]) -> T:
    """Raises a ProblemError only for the gateway's own word. What a proxy says tells nothing about a payment."""
    media_type = response.headers.get("Content-Type", "").partition(";")[0].strip().lower()
    foreign = httpx.DecodingError(f"HTTP {response.status_code}, and not from a gateway")
    try:
        if response.is_success:
            return parse(json.loads(response.content) if media_type == "application/json" else response.text)
        problem = ProblemError(json.loads(response.content))
    except Exception as error:
        raise foreign from error
    raise problem if media_type == "application/problem+json" and problem.problem["type"].startswith(PROBLEM_PREFIX) else foreign
