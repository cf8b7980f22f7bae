# past-watch-rounds-away: `why --at` missed a watch at exactly 1%

**Found by** a model that wrote none of the code, checking a record of requests.

**How it showed.** Three of 7 seats accused at 0.03, 0.03 and 0.01. The state was `watch`, but later `none` for that time.

**Cause.** The past is tallied in doubles, and the present in integers.

**Fix.** The sum is rounded to the integers' unit before it is compared.

**Test.** `InquiriesTest.aPastWatchAtExactlyItsBarIsAWatch`.

**Cost.** None.
