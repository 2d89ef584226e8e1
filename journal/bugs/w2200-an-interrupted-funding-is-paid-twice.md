# W2200: An interrupted funding is paid twice by following its own advice

**Found by** a model testing the operator's tools, and a model running a clearing house.

**How it showed.** `fund --institution` was killed after its order had executed. It had advised `--serial` alone, which is refused. Proposed under that serial, the order got another random reference and "did nothing: propose it again". The account was funded twice.

**Cause.** The advice was found by probing the order for fields, with a default of none, and `FundMember` keeps its reference one level down. It also repeated flags that the command had, which the parser refuses: `--reference` in every `settle-window`, and `--serial` in every second attempt.

**Fix.** `cli/admin_advice.cpp` has an overload for each kind of order and no default, and names only the flags that the command lacks. The same search found three more mistakes:
- `delegate` said to run it again, which made a second delegation or failed. It now keeps its signed motion, and advises submitting that.
- `withdraw` of a stop order failed when it was run again. It now says `already`.
- An order with `--serial` was signed for the directory's delegation, and not for the one that the first attempt had learned of.

**Cost.** An order with `--serial` takes one more read. `delegate` without `--propose` leaves a file in the directory.

**Tests.** `test_advice_is_followed.py` kills each kind as it sends, twice over, and follows the advice. The mutant is `advice-lacks-a-members-reference`.
