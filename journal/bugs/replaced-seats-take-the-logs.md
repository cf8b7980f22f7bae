# Replaced seats took the logs with them

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** Three old seats were retired as soon as six new ones counted, and their entries were 503s.

**Cause.** A waiting seat fetched no log, and nothing checked for copies before a retirement.

**Fix.** A waiting seat fetches what it will witness. A retirement that would cut off the only copies is refused.

**Test.** `TakeoverTest`.

**Cost.** One flag at the end of the status section.
