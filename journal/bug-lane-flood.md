# A node that has only the lane goes stale in a flood, if answers are slow. Not tried

With 6,600 new blocks a second and answers of up to 1 s, its lag passes 8 s. It says `stale`, so no answer is wrongly fresh. `LaneInAFloodTest#itStaysFreshIfAnswersTakeUpToASecond`.

A member gives at most 8,192 rows in an answer, and has one question open at a time, so it can hardly give more than the flood brings ([figures](decision-lane.md#room-in-a-flood)).

**To try.** Keep two questions open at a member whose last answer was full, each for its own range of prefixes.
