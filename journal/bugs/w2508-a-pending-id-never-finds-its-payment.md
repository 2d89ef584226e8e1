# W2508: The id of an `unknown` payment never leads to its verdict

**How it showed.** A payment by routing number got a 202. The payee changed its envelope key, and a retry got another 202, with another id. The payment settled, and one of the two ids stayed `unknown`.

**Found by** a model testing the clients, on real processes.

**Cause.** The id hashed the sealed operation, and each attempt is sealed anew.

**Fix.** The id leaves the envelope out. One that 0.4.0 gave out is still recognised, if an attempt of 0.4.0 is the one that executed.

**Cost.** Two requests with one key that differ only in their customers share an id. The verdict shows whose it is. A gateway of 0.4.0 says `unknown` for a newer one's id of such a payment.
A model that tried this fix found the reverse too: 0.4.0's id stays `unknown` if a retry at a newer gateway is what settles, since the nonce is now made differently. That retry has the verdict. Recognising the id would mean keeping the nonce that leaked the payer's key, so the changelog has the step instead.

**Tests.** `TransferNames.ThatOfAPaymentOutlastsItsEnvelope`.
