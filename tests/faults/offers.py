"""Traders that also pay by routing number and answer offers, under keys whose limits change. They need version 3 of the ledger."""

from traders import Call, Trader

ROUTING = "121042882", "231380104", "021000021"
END_OF = {"settled": "capture", "rejected": "void", "expired": "expiry"}


class ListedTrader(Trader):
    """The clearing house sets `routing`, `key` and `follower`."""

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.payments: list[Call] = []

    def acts(self) -> list:
        return super().acts() + [self.pay_customer, self.answer_offer] * 5

    def pay_customer(self, caller, traders: list) -> None:
        chance, key = caller.chance, f"p{next(self.keys)}"
        body = {"debit": str(chance.choice(self.accounts)), "amount": str(chance.randrange(10, 3000)),
                "creditor": {"routing": chance.choice(traders).routing, "account": key}, "debtor": {"name": f"of {self.book}"}}
        body |= chance.choice([{}, {"wait": "1"}, {"wait": "2"}])
        sent_us, done_us, said = caller.ask("/v1/payments", key, body)
        self.payments.append(Call("hold" if "wait" in body else "transfer", sent_us, done_us, body, said))
        caller.paid.append(("/v1/payments", key, body, said))

    def answer_offer(self, caller, _) -> None:
        """The same offer is often answered twice, by two threads at once, or too late."""
        offers = [event for event in self.follower.events[-30:] if "wait" in event and event.get("credit_member") == self.member]
        if not offers:
            return
        answer = caller.chance.choice([{"reject": "AC01"}, *({"credit": str(account)} for account in (*self.accounts, self.spare))])
        key, body = f"a{next(self.keys)}", {"answers": [answer | {"payment": offers[-1]["position"]}]}
        sent_us, done_us, said = caller.ask("/v1/answers", key, body)
        asked = {"hold": offers[-1]["position"]} | {name.replace("reject", "code"): value for name, value in answer.items()}
        self.calls.append(Call("void" if "reject" in answer else "capture", sent_us, done_us, asked, said["answers"][0]))
        caller.paid.append(("/v1/answers", key, body, said))

    def judge(self, entries: list[dict]) -> list[tuple]:
        unclaimed, rows = {entry["position"]: entry for entry in entries}, []
        for kind, sent_us, done_us, asked, said in self.payments:
            entry = unclaimed.pop(said["position"], {})
            wanted = {"type": kind, "outcome": said.get("reason", "ok"), "id": said["id"]} | {n: asked[n] for n in ("debit", "amount")}
            if entry != entry | wanted or said != said | asked or f"routing={asked['creditor']['routing']}" not in entry["details"]:
                self.run.broke("a payment was lost or altered", f"asked {asked}, told {said}, and the journal has {entry}")
            # The payer is not told the inbox. The checker works it out for itself.
            rows.append((sent_us, done_us, self.book, kind, said["id"], asked["debit"], entry.get("credit") or 0, asked["amount"],
                         wanted["outcome"], said["position"], ""))
        return super().judge(list(unclaimed.values())) + rows


def judge_offers(run, traders: list[ListedTrader], entries: list[dict]) -> None:
    """Each offer ended once, as its payer was told. Its payee read what was sealed."""
    ends = [entry for entry in entries if entry["type"] in END_OF.values() and entry["outcome"] == "ok"]
    shown = {(trader.routing, event["position"]): event for trader in traders for event in trader.follower.events}
    for kind, _, _, asked, said in (call for trader in traders for call in trader.payments if call.said["status"] != "declined"):
        found = [(entry["type"], entry["position"]) for entry in ends if entry["related"] == said["position"]]
        if found != ([(END_OF[said["status"]], said["end_position"])] if kind == "hold" else []):
            run.broke("an offer did not end once, as told", f"told {said}, and the journal has {found}")
        event = shown.get((asked["creditor"]["routing"], said["position"]), {})
        if event != event | asked:
            run.broke("a payee read another payment", f"asked {asked}, and the feed has {event}")
