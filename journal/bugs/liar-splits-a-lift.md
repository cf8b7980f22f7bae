# liar-splits-a-lift

**Found by** a model that wrote none of the code, testing liars on real processes.

**How it showed.** A lift needed the log of one liar among 7 seats, which showed its true heartbeats to two nodes only. All six honest nodes were `stale` for as long as it went on, and other lifts waited.

**Cause.** The two proved the lift, took their own reach for everybody's, and held their watermarks back. They were too few to certify it, and too many to do without.

**Fix.** That of [half-proven-lift-stalls-mesh](half-proven-lift-stalls-mesh.md): the wait is certified, which frees the watermarks.

**Test.** `SplitLiftsTest`

**Cost.** None beyond that fix's.
