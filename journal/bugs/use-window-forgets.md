# use-window-forgets

**Found by** a model that wrote none of the code, testing the fixes of the sensor and the feed.

**How it showed.** 13 hosts dialled a service within two minutes, and forged SYNs still accused it, since one more host had dialled it an hour before.

**Cause.** The hour ran from the first call, and then all hosts were forgotten.

**Fix.** `UsedServices` keeps each host's last call, and forgets each by itself.

**Test.** `UsedServicesTest.anyHourCountsAndNotOnlyThatOfTheFirstCall`

**Cost.** 48 bytes for each of up to 100,000 prefixes.
