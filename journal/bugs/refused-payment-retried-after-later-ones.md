# A payment whose refusal was lost executed after later requests

**Found by** a reviewer, which is a model, in the manual. It applied to `cause=channel`, `cause=clock` and `cause=import`.

**Cause.** The refusal was not stored, and held up nothing. If its reply was lost and its cause ended, the gateway's retry ran behind the later payments, and could be declined because of them.

**Fix.** The first refusal holds up the stream for one round trip. The sender then numbers its writes, and the node stores the refusals ([design](../unstored-results.md)).

**Tests.** `TestRefusedHoldDoesNotExecuteAfterLaterPayment`, `TestRefusalOfNumberedPaymentIsStored` and `TestRefusedHoldsHoldUpNoWriteOfSharedStream`.

**Cost.** The protocol has a new capability, `numbering`. Until 10 s after a refusal, each write of that stream stores its reply, and each refused payment is a transaction.
