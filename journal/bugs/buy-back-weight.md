# buy-back-weight

**Found by** a model that wrote none of the code, playing leads on real nodes.

**How it showed.** Late outcomes had taken a liar to 0.04. It accused 1,200 true attackers, and had 1.0 a minute later. Copying a seat's benign confirmations does the same if that seat repeats them (copied-confirmations).

**Cause.** Late debts netted all right verdicts of an hour or a day, also those given after the outcome.

**Fix.** Of the verdicts that a seat stamps while a late debt halves its weight, quorums' confirmations count only 64 a minute, which repay 4 errors. Those that late outcomes confirm repay earlier outcomes at that pace too.
Letting the certified debt fall by only 4 a minute was rejected: one burst would still repay all, a quarter of an hour later.

**Test.** `CaughtLiarsTest`: with quorums, with late outcomes, and with copied confirmations.

**Cost.** An honest seat in that state also has fewer right verdicts against its further late errors. Padding beforehand still works, and so does dating the padding before the fall, which a liar can do if it has signed no page since and the evidence still reaches back so far.
