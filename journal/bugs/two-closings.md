# two-closings

**Open.** It was [seen by reading](late-page-doubles-retry.md), and is now reproduced.

**Seen.** Seven simulated seats retired one whose last page, never acknowledged, was healing into the mesh. With up to 1 s of delay on each link, nodes began the term from different closings in 12 of 250 runs, and those never differed on that log. With up to 1.7 s they did so in 59 of 900, and differed in 4. Once the seats were split three to three.
In a test with that split, every read to the log's end is a 503. The acknowledged entries are read.

**Cause.** A seat consents to every closing that covers it, and goes on to hold a later one, so both can get a proof. A node goes by the first that it sees.

**No fix was found.** Either end is right, but the seats must agree on one, and that is consensus.

| option | why not |
|---|---|
| All take the longer | W seats may have said that the log ends, and a retry is then logged twice |
| All take the shorter | W seats may have proved the page to a reader |
| Follow once more seats differ than could have said either | Between 40% and 60% neither side has so many |
| Hold only one closing | The same split then stops the roster |
| Consent to only one end until the last resort | It is one more rule, and helps only where links are fast, and the race is rarest |

**By reading.** The next change of roster ends the split. If it is slow, and over f seats have the longer end, it lists that page though W seats have said that the log ends before it. Two seals that form at once were not tried.

**Test.** `TwoClosingsTest`, which is expected to fail. It signs the two proofs itself, since any change of timing moves the seeds.
