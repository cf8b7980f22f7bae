# fresh-keeps-cleared-block: new clears waited unseen behind a flood

**Found by** a model that wrote none of the code, pushing seven nodes to their limits.

**How it showed.** Two of seven nodes were down, and sensors cleared 4,500 prefixes a second. A disputed prefix was then cleared anew by three seats. All five nodes said `block`, not `stale`, for 14 to 26 s after the last 200.

**Cause.** A lift that an uncertified attack had outdone was set aside until its next review. Meanwhile it neither held the watermark nor marked its prefix, and its alert was off. Reviews took the newest first, so under a flood that one never came.

**Fix.** One rule: a review holds only for the clears that it saw.

- The alert is on again after a review, and an alert holds the watermark until the next.
- A quorum that replaces an outdone one keeps the time of its alert. It used to be dated anew, which let the watermark pass it.
- Whatever else can change a review, such as weights or an attack that lapses, raises no alert. So a lift that has had no review for 4 s marks its prefix.
- A new lift is reviewed as its alert comes, within the tally's budget. Later reviews go oldest first.

**Rejected.** To let every lift that is set aside hold the watermark: an attack that the evidence shows, but that is too late to be claimed, would keep the mesh `stale`. To only mark the prefix: a node that is `fresh` without the clears would not know.

**Cost.** One more tally for each lift. Thousands of prefixes that are both accused and cleared without pause can now make a mesh `stale`, where it used to answer wrongly.

**Test.** `BacklogOfLiftsTest.newClearsOnADisputedPrefixDoNotWaitUnmarkedBehindThem`.
