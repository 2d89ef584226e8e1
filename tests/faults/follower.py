"""A member that keeps its books from its feed, at whichever of its gateways answers, and is judged against the audit's export."""

import collections
import random
import threading
import time
from contextlib import suppress


class Follower(threading.Thread):
    """`caller` is a Member that is never started: it lends its way of asking."""

    def __init__(self, run, caller, member):
        super().__init__(daemon=True)
        self.driver, self.caller, self.member = run, caller, member
        self.events, self.empty_pages, self.after = [], [], "0"
        self.chance, self.last_round, self.caught_up = random.Random(caller.name), False, False

    def broke(self, detail):
        self.driver.broke("feed", f"member {self.member}: {detail}")

    def run(self):
        with suppress(TimeoutError):
            while not self.caught_up:
                is_last, limit = self.last_round, self.chance.choice([1, 7, 1000, 1000])
                sent, _, page = self.caller.ask(f"/v1/events?after={self.after}&limit={limit}" + self.chance.choice(["", "&wait=1"]))
                self.events += page["events"]
                self.after = page["next_after"]
                if not page["events"]:
                    self.empty_pages.append((sent, len(self.events)))
                    self.caught_up = is_last
                    time.sleep(self.chance.random() * 0.3)
            self.read_again()

    def read_again(self):
        """By now the early pages come from the stores."""
        again, after = [], "0"
        while (page := self.caller.ask(f"/v1/events?after={after}&limit=1000")[2])["events"]:
            again, after = again + page["events"], page["next_after"]
        if list(map(self.checked, again)) != list(map(self.checked, self.events)):
            self.broke(f"{len(again)} events from the start differ from the {len(self.events)} that were followed")

    def checked(self, event: dict) -> dict:
        """Reads an unchecked return again, as the guide says. All returns here are true, so only the mark may go."""
        unmarked = {name: value for name, value in event.items() if name != "unchecked"}
        while event.get("unchecked"):
            event = self.caller.ask(f"/v1/entries/{event['position']}")[2]
        if event != unmarked:
            self.broke(f"{unmarked} became {event} when it was checked")
        return event

    def judge(self, journal, institutions, answered_us):
        due = []
        with open(journal) as lines:
            for position, gateway, id, debit, credit, amount, outcome in (line.rstrip().split(",") for line in lines):
                if int(gateway) % institutions == self.member:
                    due.append((position, gateway, id, debit, credit, amount, outcome))
                elif outcome == "ok" and int(credit) % institutions == self.member:
                    due.append((position, "", "", debit, credit, amount, outcome))
        told = [(*(str(event.get(k, "")) for k in ("position", "gateway", "id", "debit", "credit", "amount")),
                 "ok" if event["status"] == "settled" else event["reason"]) for event in self.events if event["type"] == "transfer"]
        return self.compare(told, due, answered_us)

    def compare(self, told, due, answered_us):
        """`answered_us` says by when somebody had been told of a position."""
        if [int(event["sequence"]) for event in self.events] != list(range(1, len(self.events) + 1)):
            self.broke("the sequence has a gap or a repeat")
        if told != due:
            self.broke(f"{len(told)} events for the journal's {len(due)}: {[pair for pair in zip(told, due) if pair[0] != pair[1]][:1]}")
        for sent, count in self.empty_pages:
            if count < len(self.events) and answered_us.get(self.events[count]["position"], sent) < sent:
                self.broke(f"a page that was asked for at {sent} was empty, after the answer about {self.events[count]}")
        return collections.Counter({"events": len(self.events), "empty pages": len(self.empty_pages)})
