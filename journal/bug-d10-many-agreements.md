# D10: over 174 agreements at once did not finish at 3,000 seats

**Cause.** A node held 2^19 / *N* topics of each seat, and dropped the rest before they were counted. A seat then sent its own again.

**Fix.** It holds at least 2,048. A seat sends no more than that in 10 s, so no notice is pushed out within the time of an agreement, and sends in the order of the prefixes, so all seats work on the same ones.
Counting each notice as it comes would not help: a topic needs 1,199 seats' notices in the table at once.

**Tests.** `ManyAgreementsTest`.

**Cost.** By arithmetic, at 3,000 seats: about 250 MB more if all liars fill their share, and as much with 2,048 agreements in 11 minutes.

**Left, and not tried.** Beyond 2,048 quorums at the edge within 10 s, the rest wait for the next 10 s. `ManyAgreementsTest` has a marked test at one engine; no mesh was run with that many.
A seat could count only the notices that it has not yet seen carried, and leave slower nodes to the lane.
