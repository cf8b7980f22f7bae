# growth-makes-forgery-final: a thief led new seats to displace an acknowledged page

**Found by** a model that wrote none of the code, testing liars on real processes.

**How it showed.** Six seats grew to nine during a cut. An author and three seats acknowledged a page by the old roster. A thief with that author's key gave a rival to the other two and the three new seats. After the heal all nine gave the forgery.

**Cause.** The new roster's quorums need not meet the old one's. Nodes waited only while a majority of the old seats was unheard, but a liar is on both sides, so A − f are enough.

**Fix.** After a growth a seat pledges nothing while A − f old seats are unheard under the new roster, if the rest could acknowledge without them [`Terms.mayHidePages`]. It gives no receipt, endorsement or newer mark, as in a cut, and goes on 2 s after the heal, when the fork is proved.

That alone made `norDoTheirAnswersFromTheCutEndAReadThatOutlastsIt` give a short read: in those 2 s a seat said that it had taken the log over, beside its older pledged mark. It now says so only with its present mark.

**Test.** `TakeoverTest.norDoTheyLetAThiefDisplaceWhatTheOldSeatsHaveAcknowledged`.

**Cost.** Receipts wait for about a heartbeat at such a growth. If that many old seats die just then, posts get 503 until they are started or retired.

**Not covered,** by reading. Retired keys are not waited for, so a thief may do the same if seats that acknowledged a page are retired behind a cut. So may liars who carry the new roster and the old seats' heartbeats across the cut, but no pages. And both sides of the cut can still say `fresh`. The whole cure is to count final heads by both rosters until a log is taken over, and never to take it over on its author's word. That was not tried.

**Fixed since** by [sealing and handing over](../seal-and-handover.md) each roster. That replaces the fix above, and covers its open cases: `ThiefAcrossRostersTest`.
