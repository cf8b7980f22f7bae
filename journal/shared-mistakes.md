# Shared mistakes: keeping the mesh's weight when the fleet is fooled

*Status: partly replaced by [one-rule-for-weights](one-rule-for-weights.md). Subject: credibility.*

**The problem.** In a simulated mesh of 16, the honest sensors were baited into accusing 130 spoofed prefixes. One honest
node confirmed them as benign, and the three liars echoed it. That was a quorum, so the fooled seats fell to 0.001, and an
attack that all of them saw was blocked nowhere. They could not recover, since a seat's say falls with its weight and no
quorum was left to confirm that they were right. A bad rule that honest people put right does the same with no liars at all.

The arena had shown the start of this. Bait took honest credibility to 0.65, and stopped only because the confirmers lost
their quorum. We wrote that down as a limit. Its bait was slow, and its attackers were seen so widely that 0.65 still
blocked them. The simulator asked for blocks only at the weights that the nodes themselves showed.

**The aim.** At most *f* seats, as many as can be liars, are ever under full credibility.

All figures are simulated, from `./repmesh arena --nodes 100 --study fooled --seeds 2`, in the worse seed. *f* is 19. Sensors
are fooled in the first minutes. Then they live for an hour, in which some see most attackers and many see few, and
the liars help with no block. Rules 1 to 4 were built as switches in a copy of the code.

## Five rules

1. **No bound.** The old rule.
2. **Cut off.** The *f* largest debts count in full, and the others not at all.
3. **Subtract.** Every debt counts only as far as it exceeds the next after the *f* largest.
4. **By prefix.** As 3, but a prefix that more than *f* seats got wrong is not scored at all.
5. **Write off.** As 3, but the subtraction is also made for good after each minute. Opinions go by prefix, as in 4. Kept.

| | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| most seats under full, in any case | 81 | 19 | 19 | 19 | 19 |
| attackers blocked, %: nobody fooled | 99.5 | 99.5 | 99.5 | 99.5 | 99.5 |
| after an echo | 0 | 99.1 | 99.3 | 99.3 | 99.3 |
| after a bad rule at half the sensors | 77.7 | 98.6 | 99.2 | 99.5 | 99.5 |
| after spoofing, of which each saw its usual share | 0 | 85.0 | 86.3 | 99.3 | 99.3 |
| after bait aimed at the 19 that see most | 78.1 | 79.4 | 90.9 | 90.9 | 91.2 |
| honest seats under half, an hour after an echo | 81 | 18 | 15 | 0 | 0 |
| after a bad rule | 14 | 14 | 14 | 0 | 2 |
| after thin spoofing: 650 sources that each fool 15% | 81 | 18 | 16 | 16 | 0 |
| weight of a liar caught on 100 lies, 15 minutes after an echo | 1 | 1 | 1 | 0.004 | 0.004 |
| the liars' weight after 130 smears, each of which also fooled 5% | 0.001 | 0.001 | 0.002 | **1** | 0.002 |
| most that two nodes' tallies differ after an echo, in points | 80.9 | 19.0 | 1.1 | 0 | 0 |

Cutting off jumps wherever two debts change places, so nodes that hear in another order differ by all 19 seats.

Subtracting is smooth, and it alone gives the bound, so it is the last step of the rule that was kept. By itself it has two
faults. The shared debt stays on the books, at or near the most that anyone can owe, so a liar cannot exceed it. And busy sensors
repay it within half an hour, upon which the quiet ones, now few enough, sink for a mistake that had been excused.

Going by prefix is the simplest to explain, and did best until we tried it with liars. A lie is then free as soon as enough honest
sensors are fooled with it, and those are the only lies that can cause a block.

## What it costs

At 3,000 seats, from `--study promise,attacks` with two seeds, against ten seeds of the old rule:

- **Liars who join a faulty rule keep their weight,** if they and its sensors together are over a fifth. 10% colluders ended
  with 10.6% of the weight, where they had 4.1%. Their errors are the same as the honest ones', so nothing tells them apart.
- **Fooled sensors go on being believed.** Under steady bait with 599 liars, 60 innocent prefixes were blocked in a bout, where 20 had been
  before the fleet sank. Hence the alert.
- In return, bait gives 10% colluders 10.3% of the weight, where it gave 14.7%.

## What it opens

- **Liars cannot excuse themselves.** They are at most *f*, and a fork uses up a place of theirs. It takes honest errors. With all
  *f* liars sunk, one honest seat that is baited as deeply raises them all. They fall again as soon as they lie again.
- **They can sink *f* chosen seats,** as before. With the 19 that see most sunk and the 19 liars silent, 91% of the attackers in that hour
  were still blocked, and all 19 were back above half by its end.
- **Nodes differ no longer than before.** In no case did the gap exceed a point for more than 4 s in all. Under the old rule it
  once stayed for the whole hour: probably one node found a quorum that the other, sinking sooner, no longer could.
- **One liar can now move other seats' weights, upwards.** With 19 of 100 honest seats sunk two hours earlier, a liar that showed a node
  100 errors of its own raised the sum of the weights there from 81.4 to 99.2, and took that back with 1,600 right verdicts. A node that hears
  both at once never sees the rise. The same trick with the liars' own weights gives 3.8 points, under the old rule too. Either is enough to make
  one node block alone. These two figures are from one node's credibility in a unit test; the block was not played out. The pool now uses a
  higher weight only once it has lasted 7 s (`Scales`), which leaves the trick only a node that is also cut off. A block that a real rise completes is 7 s later.
- **A node's own opinions can do the same, with no liar.** A harsher opinion used to be on the safe side. Now it can raise the shared debt, and so
  excuse another seat. Five long seeds in about 7,000 ended with one node blocking alone. In two, a node that had just caught up heard old
  confirmations again in another order, and lifted a seat from 0.82 to 0.99, or from 0.74 to 0.85. A replay now adds nothing to the charges that it adopted.
  In another the rise lasted 5.5 s, until the next comparison, so our first wait of 3 s was too short.

## What went wrong

- **I expected writing off to be enough.** Opinions leave charges of their own, so I gave those their own subtraction. That showed
  just the part of them that depends on the order of hearing: after a bad rule, 10 honest seats ended under half, and two nodes
  differed by over a point for 2,970 s (seed 1). So opinions go by prefix. Where no quorum confirms, rule 4's weakness remains.
- **Opinions that skip shared mistakes would raise no alert.** So those go into an opinion of the fleet, trimmed like any other, and liars alone
  cannot raise it.
- **Retirement had a gap of one tick.** The trim shrank with the roster at once, and a retired slanderer's opinions went only at the next tick. A table
  made in between charged an honest seat, and charges last. They now go together.
