# idle-seats-hide-split-quorum

**Found by** the simulator, with seed 940585 at `d2eadfe0`.

**How it showed.** A liar bridged an even cut of nine seats, and carried heartbeats but no pages. Each side acknowledged half a quorum with its help. All stayed `fresh` without the block.

**Cause.** Any W seats include an honest one that has an acknowledged page. But a heartbeat named only its own log, so an idle seat of the other side counted toward W without telling of the page.

**Fix.** A heartbeat states how far its seat has heard each log in the last 15 s. A whole node that lacks what W seats stated 9.5 s ago is `stale`, and states no watermark [`WithheldPages`]. It goes on lacking it for a life.
A seat that states a page which nobody has only fails to count, so liars gain nothing over silence.

These were weighed by reasoning, and not built:

| cure | what speaks against it |
|---|---|
| `stale` while over f seats endorse a head that the node lacks | The liar can keep back the checkpoints, and pass on the heartbeats of only one honest holder |
| a hash of the logs' ends | Liars who write late make honest hashes differ |
| list only the logs that lag | Two heartbeats with one stamp make a liar's log lag at one honest node alone |
| a count of pages | The pages of one side make up for those of the other |

**Test.** `RelayedHeartbeatsTest.nobodyIsFreshWithoutAQuorumThatBothSidesAcknowledged`, and the two after it

**Cost.** Up to 2 bytes a log and 19 more in each heartbeat: about 220 at 100 seats, 530 at 256, and 80 at 3,000. By arithmetic the last is 3 Mbit/s at each node.

## What is left

That is pages-withheld-after-a-cut. A node that is not whole or is behind lacks pages anyway, and is fresh on the others' watermarks. So it forgets what it was owed, as it does at a new roster. If the liar carries nothing for 10 s, all nodes forget.
To remember instead would make a node wait for its whole refill after each pause, and for a life if no honest disk in reach has a liar's page. That was not built.

Above 256 logs a heartbeat states only some, in turn. By arithmetic a round of all takes 12 s at 1,000 and 70 s at 3,000, which is beyond the 15 s. The liar can also choose which heartbeats pass. To state all would take 190 Mbit/s at 3,000.

## Closed

[The ceiling](../ceiling.md) replaced `WithheldPages`, and ended both cases. Two liars of 11 who bridge three groups also kept nine nodes `fresh` without a block, through detours.

**Test.** `RelayedHeartbeatsTest.norIsAnyoneFreshWithoutItIfTheLiarFirstCarriesNothingForAWhile`, `BridgedGroupsTest`
