# late-page-doubles-retry

**Found by.** Two models that wrote none of the code, testing logs and the operator's procedures on real processes. The second called it new-key-logs-retry-twice.

**Seen.** A post got a 503 in a cut, and its seat a new key. The retry was logged in the new log. Seconds later the old log, which had been read to its end, grew by the same entries.

**Cause.** A closing covers only pledged pages, but nothing kept the seats from following and endorsing a later one of a retired key.

**Fix.** A retired key's log ends with its row. No seat endorses or states a page beyond it, and later closings keep that end. So it goes for that key's guests.

**Left, by reading.** Two closings of one term can both get a proof. If they differ on that log, and neither has W followers, it has no known end until the next change of roster, which may take the longer one.

**Cost.** A page that got a 503, and that too few had seen by the closing, is never logged. Its verdicts weighed nothing by then.

**Test.** `ClosingCoversTest.aRetiredKeysLogDoesNotGrowByPagesThatComeLate`, among 5, 7, 11 and 20 seats.
