# closed-log-disputed

**Found by.** A model that wrote none of the code, reading the limits.

**Seen.** An acknowledged page of a forked log stayed `disputed` if the roster that closed the log also retired seats that had marked the page.

**Cause.** The log was closed before the fork. Later pages were left to the old seats' marks, which left with them.

**Fix.** Sealed seats state the oldest unproved pages of a forked log too. It is closed no earlier than the last page that has the pledges of an acknowledgement. W of those are honest, so they can sign that row alone.

**Cost.** None. If markers are silent or deny their marks, the page still looks like a thief's, and stays `disputed`.

**Test.** `ClosingCoversTest.aForkedLogIsClosedAfterItsLastAcknowledgedPage`, among 7, 11 and 20 seats.
