# Seats that were put off counted at once

**Found by** a model that wrote none of the code, testing the operator's tools and the logs.

**How it showed.** Putting off a site with one counting seat seated its waiting ones.

**Cause.** A term holds only how many seats count, and takes the first by date.

**Fix.** A roster that would so change who counts is refused.

**Test.** `RivalRostersTest`.

**Cost.** None.
