# C10: A lookalike warden key shares a quota

**How it showed.** A seat's owner had a warden's key appointed that began with the same 31 bits as an honest warden's, which takes some hours of one core. By calling the
replicas it used up that warden's quota, and the honest seat's handovers were refused for as long as it went on.

**Found by** a review at commit cfc5235.

**Cause.** Wardens and operators were numbered, as payers, by the first bytes of their keys.

**Fix.** They are numbered by seat, and by their place in the genesis file. Strangers are still told apart by their keys, but they share one quota anyway.

**Tests.** `LookalikeWardens.*`.
