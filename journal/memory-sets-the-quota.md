# The memory sets the quota

*Status: stands. Subject: evidence.*

## The problem

The quota was a million entries a second for the whole mesh, whatever its machines were. Among 100 seats, 19 liars could so write 9.8 GB of evidence, and the manual asked for nodes of 1 GiB.
A full node dropped verdicts and said so, but [a block that needed one never came](bugs/flood.md). [No rule for dropping](cost-at-3000-seats.md#floods-no-rule-costs-only-the-flooder) can tell liars from the busiest honest seats, so the quota must fit the memory.

## The rule

The roster states the memory. The quota is the largest for which f liars' 12 minutes, 150 verdicts a second from every seat, and a spare twelfth fit in it. [The sizing](../docs/sizing.md#floods) has the figures.

## Who holds a liar to it

| option | outcome |
|---|---|
| Readers refuse a page that spends less than the new quota demands | Not built. Every page from before a lower figure would be refused too, and with it the repair of old logs. That takes a dated history of the figure, and for a roster that states none there is no date that all nodes share |
| Two headers that are too many entries apart prove a fault, as a fork does | Not built. Liars could show an honest seat's old headers |
| A full node drops whoever is over its share | Not built. Nodes with more memory would keep a vote that others lack, find a quorum that cannot be certified, and hold their watermarks back |
| **Every node always keeps only a reporter's newest minutes that fit its share** | Built. It depends on the set of pages alone, and no page becomes invalid. Authors spend more of their bucket than readers demand, which headers have always allowed |

So a liar can take a vote back by flooding, as it can by forking. A quorum without a certificate is tallied again then.

With that, a full node no longer looks for the largest reporter, and nobody counts bytes by reporter. It drops the weightless, and then the oldest.

## The default

A roster that states nothing needs the memory for a quota of 750, but at least 512 MiB where it can use them, and at most 17 GiB.
The memory that the manual used to recommend was tried on paper first. Among 3,000 seats, 8 GiB give a quota of 101, and the benchmark's busiest seat posts about 700. There is no way round it: 599 liars at that rate write 13 GB.

## Left

- By flooding, a liar also takes its lies out of the evidence before they are confirmed. Only [late outcomes](late-outcomes.md) then score them. That bears on its weight, and on no promise about blocks.
- An honest seat that ran near its old quota in the 12 minutes before a roster or an upgrade lowered it lost its oldest minutes, with no mark. [That was mended later](trying-blocks-and-floods.md#a-lower-quota-erased-honest-verdicts).
- The figure covers the usual load, not every honest seat at its quota, nor liars who add the third vote to millions of honest pairs. Such a node is `partial`, as before.
- No whole node has been run at the full flood for a life. The store alone has, at 16 seats in `RoomForLiarsTest`.
