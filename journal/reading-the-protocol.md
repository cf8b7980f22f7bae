# Changing a rule from the protocol's page alone

*Status: a check. Subject: documents.*

Is [the protocol's page](../docs/protocol.md) enough for a newcomer? The reader was a model that had written none of the project, and had read nothing else of it. It read the page at `2e762c6a`, and asked nobody.

## Its explanation, as first written

> A sensor's node puts its verdicts in signed pages, and every node hears every page. Each node adds up, for a prefix, each seat's highest confidence times its weight within ten minutes. At 21% of the seats it blocks at once, by itself. Then one seat, picked by a hash, says "there was a quorum at time t", and the others put a yes in their heartbeats if they see at least 20%. W - f such heartbeats are a certificate, which a node that missed the verdicts can check. Clears go the same way, with two differences. A node finds a clear quorum only if no renewal of the block can be hidden from it, or if the clears are so many that they reach 21% without any liar. And nothing lifts until the certificate is there and the node is fresh. Nothing is withdrawn: a prefix has two times, and the newer wins. With no clear, a block ends 70 minutes after its time.
>
> Unclear:
> 1. "They need no liar" reads as if liars were something one needs. And why may many clears ignore a hidden renewal?
> 2. "or up to a block that it has found": up to what? The time, I guess.
> 3. Is "21% of the seats" of N, or of the total weight? Is "f seats more" counted at confidence 1?
> 4. "Watermark" and "mesh's progress" are used before they are defined. "Confirmations", "overdue", "holder", "sample", "vouches" and "wrong verdicts" never are.
> 5. "In reach" means one thing for a log and seems to mean another for a block.
> 6. Why is a certificate W - f and not f + 1? Invariant 2 gives a reason that f + 1 would meet. I guess invariant 4.
> 7. Does a stale node ever lift? "Only a certified clear lifts a block, and only a fresh node ends one early": are these two things or one?
> 8. Does a seat's clear cancel its own earlier accusation?

## The change

It chose the rule that one newer accuser holds up a lift, unless the clears are a quorum without any liar. Before, that took 21%.
The page's table names `FoundLifts`, and the page's two conditions are two lines of its `review`. The first edit worked.

| | the new test | `LiftsTest` |
|---|---|---|
| before | fails: the block is lifted after 1.1 s | 9 pass |
| after | passes | 9 pass |

So no case of `LiftsTest` notices if one liar can hold up a lift. The lab's scenarios were not run. The change was then undone.

```diff
--- a/core/src/main/java/repmesh/core/certification/FoundLifts.java
+++ b/core/src/main/java/repmesh/core/certification/FoundLifts.java
@@ -154,7 +154,7 @@ public final class FoundLifts {
     }
     long bar = tallies.weights().findBar();
     Against against = against(prefix, lift, bar);
-    boolean mayBeOutdone = against.accusers + against.outOfReach >= bar;
+    boolean mayBeOutdone = against.accusers > 0 || against.outOfReach >= bar;
     long provenMillis =
         Math.max(mayBeOutdone ? NEVER : lift.quorumMillis, tallies.clearWithoutLiarsMillis(prefix));
     if (provenMillis > toBeatMillis) {
--- /dev/null
+++ b/core/src/test/java/repmesh/core/certification/VetoTest.java
@@ -0,0 +1,24 @@
+package repmesh.core.certification;
+
+import static repmesh.core.certification.Story.TARGET;
+
+import org.junit.jupiter.api.Test;
+import repmesh.core.log.entry.Kind;
+
+class VetoTest {
+  @Test
+  void oneNewerAccuserStopsALiftUntilTheClearsNeedNoLiar() {
+    var story = new Story(16, 1);
+    story.block(0, 4);
+    story.say(Kind.CLEAR, TARGET, 4, 7);
+    story.mesh.run(1_000);
+    story.say(Kind.ATTACK, TARGET, 0, 1);
+    story.mesh.run(1_000);
+    story.say(Kind.CLEAR, TARGET, 7, 8);
+    story.always(15_000, Story::blocks);
+
+    story.say(Kind.CLEAR, TARGET, 8, 11);
+
+    story.await(node -> !Story.blocks(node));
+  }
+}
```

It needed `FoundLifts`, and `LiftsTest` as a model. To check the page it also opened `Quorums`, `OwnFindings`, `QuorumTimes`, `PooledBlocks`, and a few lines of `Tallies` and `Weights`. Every class that the page names exists.

## Where the page and the code disagreed

| the page | the code |
|---|---|
| The classes are in the module `core` | All were in `mesh`, which had yet to be moved |
| "After 7 s without a certificate it is `block`" | After 4 s if the node is not fresh, at once for a quorum from before its start, and never while it hears only a minority |
| "Only a certified clear lifts a block" | An uncertified block also ends if the evidence no longer bears it out |
| There are four kinds of finding | Late outcomes have one too |

The page has since been corrected for the minority, the uncertified block and the findings, and defines most of the terms that the reader missed.
