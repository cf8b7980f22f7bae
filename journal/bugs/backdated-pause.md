# backdated-pause

**Open.** What follows is an argument, and no cure was built.

**Found by** a model that wrote none of the code, reading the manual.

**How it shows.** A thief with a seat and the key of the person on call dates a pause back by up to 30 minutes, and so frees the blocks that began in them.

**Why no node can tell.** Take two runs. In one, an honest seat is cut off at noon, takes a pause at once, and returns at 12:20. In the other a captured seat falls silent at noon, and at 12:20 signs a pause that is dated noon. Every other node gets the same bytes at the same times. [A pause counts from its draft](../../docs/interventions.md), and one that got 503 goes on spreading, so the first run needs the blocks since noon paused. The second needs them enforced. Nothing that the thief must put into the pause helps: a recent hash shows that it is no older than it says, and never that it is no younger.

**With another promise** it could be cured. The first run's pause was never acknowledged, so it might count only from when the mesh first held it.

| option | why not |
|---|---|
| Each node counts a pause from when it was last sure to lack it | A node that was away has no such time, so `fresh` nodes would differ on which blocks are paused |
| Take an old pause only from over f seats | The thief shows it to some honest seats just in time. Their policies then differ for good, and the mesh is `stale` |
| Certify when it was first held | It would work. It is a new kind of finding, and until its certificate a pause has no start |

The row's other two parts are alike: a liar's backdated verdict has the bytes of [one that a cut has delayed](../../docs/limits.md#of-a-pause).
