# The model and the fuzzers

## Draft, seal and recovery

`model/custody.pml` is a [Spin](https://spinroot.com) model of one honest author and the nodes that
hold its pages. `scripts/model` checks it, as part of `scripts/test`; `scripts/model full` adds larger
bounds. It checks that

- the author never seals two pages at one position;
- an acknowledged page stays whole on an honest disk, and the log goes on from it after any recovery.

The author may crash at any step, lose its disk or get an old one, have any clock, withdraw a draft,
and recover again while it runs. Messages come late, twice or never. Liars give every receipt, store
nothing, and answer for a tail with whatever genuine page or draft suits them.

With the [last seal beside the key](threats.md#a-lost-disk) the author never forks: with every receipt and answer a liar's, a holder's
disk lost too, a false word of an operator, or the record itself lost. It forks if a key without its record may write. The rest of this
section is about the answers alone, which are all that guards a machine that is put back whole, record and all.

| mesh | the properties hold if | checked for |
|---|---|---|
| up to 16 seats, where every seat is a witness | liars, and other holders that lost their disks, are together under 20% of the seats | 3, 4, 6 and 7 seats; up to 3 pages, 4 drafts and 3 lives |
| up to 32 seats, where a seal waits for most seats | the same | 6 seats of which 2 are witnesses, and one of those lies; 1 page, 2 drafts and 2 lives |
| larger | the author keeps its disk | every receipt and every answer a liar's |
| larger, with islands of witnesses or of stand-ins | no holder lies or loses its disk | 4 and 5 seats of which 2 are witnesses; up to 2 pages and 3 drafts |
| up to 7 seats, where holders note their drafts beside the key | no holder lies, and one loses its disk together with the author | 5 seats; 1 page, 2 drafts and 2 lives |
| any, where an operator vouches for the disk | the operator is right | 6 seats |

Past those conditions the model finds a fork, and the script shows each case. In a mesh of 5 seats
or fewer, it does so without the notes if the author and one holder lose their disks together while a third
does not answer. Above 32 seats, an author that has lost its disk needs an answer from one honest
node that has its last page or draft. It waits for at least two witnesses of every majority, but [those may lie](threats.md#a-lost-disk).

The script also breaks each rule in turn, and expects a counterexample: no claims, one answer too
few, a seal without a majority or without the author's own receipt, a draft held without the page
before it, a found draft dropped, or [replaced](../bugs/n2-a-draft-that-waited.md) with one seat too few lacking it, an early acknowledgement, a seal on stand-ins without copies, and no wait for the page
before a copy. One more is a rule that the code once had: wait for the witnesses only if the disk looks behind. That holds while
every loss shows and the waiting node does not restart, and forks as soon as it does.

The model is written by hand from `repmesh.core.custody`, and nothing ties the two together. Its
sample is every seat. It leaves out the times of lost disks, which decide where there are no notes, changes of roster, guests, repair and all liveness; the simulator covers those. It assumes
that a key runs on one machine at a time, and that two lives never draw the same incarnation.

## Fuzzing

`scripts/fuzz [SECONDS] [TARGET...]` runs [Jazzer](https://github.com/CodeIntelligenceTesting/jazzer)
on each target. An input that breaks one is saved in `node/src/test/resources/fuzz`. The everyday suite
replays those, with the seeds and some blind changes to them.

| target | input | beyond "no crash" |
|---|---|---|
| `wire` | a frame | a message can be passed on unchanged |
| `page` | news, a body, a prefix | it can be written and read again, a prefix as text too |
| `snapshot` | a peer's or a saved copy of decisions or credibility | outvoted, it changes nothing |
| `peer` | all that a liar says to five real nodes, with any signature of its own passing | no honest seat is branded, nothing is blocked, and a post is still acknowledged |
| `disk` | a journal, news file and volume, with checksums mended | the disk opens, agrees with itself and takes new pages |
| `request` | an HTTP body or URL | what is taken fits in a log |
| `config` | a config file, or `--set` settings | a refusal is in words |
| `roster` | a roster or invitation file | what is taken survives the wire |

TLS and HTTP framing are the JDK's and Netty's, and are not fuzzed here.

### Cost

The target `cost` looks for well-formed, properly signed frames that cost the most for what their sender
pays. A seat or a guest sends them to one of five real nodes. It fills every kind of message by the
types of its fields, to a *recipe* such as `message=Relay from=guest items=10000 prefixes=one ages=rising`,
and climbs toward dearer recipes. It counts and never times, so a recipe scores the same on a busy machine.

| it counts, at all five nodes | the limit |
|---|---|
| calls and branches in the core, and signatures checked | 400 steps for each byte paid |
| memory allocated | 600 bytes for each byte paid |
| bytes sent on to honest nodes, and stored | 30 for each byte that the author's allowance covers |

`scripts/fuzz 300 cost` leaves the dearest recipe of each kind in `node/target/fuzz/cost.log`. Add a finding to
`CostRegressionTest`, which also tries two fixed recipes for every kind of message.

It only combines the tricks that it has been taught: keys that collide are worked out in `Collisions`, not
found. It does not see memory that is held for long, the real disk, or costs that grow with the mesh.
