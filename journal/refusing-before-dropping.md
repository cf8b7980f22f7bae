# Refusing posts before dropping verdicts

*Status: stands. Subject: evidence.*

## The problem

**evidence-fills.** The stated memory M holds a flood by f liars, and 150 verdicts a second from the other seats. But every seat has the quota of a liar. If most used it, nodes dropped verdicts that had been acknowledged, and a block that needed one never came.

## The options

| option | outcome |
|---|---|
| A quota that fits every seat at once | Not built. It is about 200 a second among 3,000, and the busiest honest sensors post 600 in a mesh that has nine tenths of its memory free |
| Read dropped verdicts back from the disk | Not built. [Liars can bring every prefix near a watch](room-for-floods.md#the-options) |
| Refuse all posts at a mark | Not built. The memory goes in three minutes, and then nothing is pooled for nine |
| Slow all seats once the memory is half taken | Not built. Liars alone can take half, and would silence the busiest sensors |
| **Each seat takes an equal part of what is left, and the early brake ignores the f busiest** | Built, as `PostingRoom` |

Every node holds the same verdicts, so each knows what is left at all, and no message is needed.

1. In 10 s a seat admits at most 1/N of the free memory, charging each verdict as the dearest kind. Others hear of a post in less, so honest seats never take it all.
2. Once half is taken, and the seats other than the f busiest hold more than the usual load, all keep to 150 a second. Liars cannot raise that sum above the honest seats' own.
3. A node that is full anyway first drops from seats that hold more than an equal part of its memory. That part is more than 150 a second.

Verdicts of guests, and those past their life, can be dropped at no cost. They count as free, at the mean size of a verdict.

In `RoomForLiarsTest` all 16 seats try to use their quota for 15 minutes, on the dearest prefixes. None loses a verdict, and in no minute are all posts refused. In the floods by liars, no honest post is refused.

## What cannot be had

Let a flood of f seats take F, and the usual load U, with M under 2F + U. Take a run in which f seats post at their quota for a life, while the others keep to the usual rate.

- If those f are liars, a rule that refuses seats like them also refuses the busiest honest sensors of a mesh that is within its stated load, since the pages are the same.
- If they are honest and were admitted, f liars have been quiet, and can now flood. They heed no refusal, and the total is 2F + U.

So a mesh either has room for two floods, which halves the quota or doubles the memory, or lets one of the two happen. It lets the second happen, marks it, and protects each seat's equal part.
A cut is the same case: each side admits by what it hears, and the heal adds them up. To charge every silent seat its quota would hold a mesh that has lost a site to the lowest rate.

The block that needed a dropped verdict now comes by [a recount](recount.md).

## A wrong guess

That the store could read the stated memory from its weights' roster. Weights are replaced only when a tally would change, so a roster that changed `evidence_mib` alone was never seen.
