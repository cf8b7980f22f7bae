# extra-debtor-frees-all

**Found by** a model that wrote none of the code, playing leads on real nodes.

**How it showed.** Of 7 seats, a liar had fallen to 0.04. Two minutes later an honest seat was wrong about 60 other prefixes. The liar was back at 1.0, and blocked a partner with one other seat.

**Cause.** To keep at most f seats under full weight, the next debtor's debt came off everyone's, for good.

**Fix.** A seat that has been at a quarter or less for a minute is certified to hold one of the f places, until its own debt is under 29. The others are excused what over f of them owe, and the largest fill the places that are left. A seat without a place keeps its debt, and the alert of a shared mistake fires.
Two simpler rules were rejected by argument. If every earlier debtor keeps its place, a debt of 5.5 shields a liar with 100. If the newcomers are levelled down to the places that are left, one holder frees f liars who owe the same.

**Test.** `CaughtLiarsTest`, for prompt and late outcomes, and `PlacesTest`.

**Cost.** While f discredited seats hold all places, a liar who is caught next keeps its weight until one recovers. No rule avoids both: exchange the two seats' roles, and the logs are the same, while only f may sink.
Errors within a minute of each other still count as one shared mistake. After an upgrade, old debtors hold their places from the second minute.
