# Shares of the evidence

*Status: stands. Subject: evidence.*

## The problem

Each reporter keeps only as many verdicts as [its quota](memory-sets-the-quota.md) gives. Two bugs came of that.

- **lower-quota-drops-verdicts.** A running node missed a whole roster with a higher quota. It took itself to have seen every change, and dropped an honest seat's verdicts with no mark.
- **flood-erases-lies.** A liar pushed its own lies out before they were scored, and kept its weight.

## The options

| option | outcome |
|---|---|
| A page is evidence only if it spent what the quota demands. Nothing is then ever dropped, and both bugs are impossible | Not built. Every node must know the quota of each moment. With a figure in the roster that takes a dated history, also for the life and for retirements. Without one, operators could not trade memory for quota. And each page of an author that is cut off while the mesh grows would be lost, not only those beyond a share |
| Keep a flooder's oldest verdicts, and not its newest | Not built. It holds the flood back, sends the lie, and then shows the flood, stamped earlier |
| Two headers prove a flood, as they do a fork | Not built. A new node cannot tell which quota held when they were signed |
| **A node knows whether it has seen each roster, and only then punishes** | Built |

## The rules

1. An author goes by the roster in force. It used to go by the newest that it held, which may be a rival that nobody else ever sees.
2. A node saves the share, and the version that it had in force. The next one follows directly if its version is one more, or if it names that one as its base.
3. After any other change, or one that it saw over 10 s late, the node doubts. A drop then makes it `partial`, and costs the seat nothing.
4. A share falls an hour after the change, and a life more. An author in a cut writes on at the old quota, and readers already allow an hour for that.
5. More than a share, stamped within 12 minutes, costs the whole debt of 120 errors. That is certified like any debt.

**Why nobody is framed.** A node without doubt has had every roster in force, so its share is at least what any honest author could write in 12 minutes. Only the key's own pages count.

## Wrong guess

That any drop proves a flood. While the mesh is stale the horizon stands still, and an honest seat outgrows its share too. Hence the 12 minutes.

## Cost

A lower `evidence_mib` holds against liars only after 72 minutes, not 12. In return a restart no longer forgets the higher share, so a liar cannot keep a mesh stale that restarts just after a change.
