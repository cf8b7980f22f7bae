# K4: a retry was logged twice after an hour's outage

**Found by** the outside checks of `237feff`.

**How it showed.** A node died before it answered and was down for an hour. Its sensor's retry was then logged again.

**Cause.** A start read back the keys of the hour before the present time.

**Fix.** It reads back an hour of the time in which the node wrote. A pause between two pages counts for 10 s at most, so further restarts do not move the outage out of reach either.

**Tests.** `StuckOrTwiceTest.aRetryIsLoggedOnceThoughTheNodeWasDownForAnHour`, `norTwiceIfTheNodeThenStartsAgainOnABlankDisk`.

**Cost.** A start after a long outage reads as much as any other.

**What is left.** A retry is still logged again after 250,000 later keys, or if the node has run for an hour since and then restarted.
