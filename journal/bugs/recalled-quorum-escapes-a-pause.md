# recalled-quorum-escapes-a-pause

**Found by** the simulator's seed 32, among six nodes, once the speed work had changed its course.

**How it showed.** During a `policy pause` a wiped node started, was `fresh` in under a second, and said `local` of a prefix that had first been accused in the pause.

**Cause.** A liar had claimed the prefix at 20.9%, which seats may endorse, and stated no origin. The node recalled that vote from its note. A block with no origin begins with its claim's turn, but the note did not have the turn. So it counted as older than any pause. By reading, `514f5c06` does the same.

**Fix.** A note ends with its claim's turn, and a pause goes by that. Earlier releases skip the field. Their notes lack it, so for the seconds of an upgrade such a quorum is still enforced.
To go by the quorum's own time would have been wrong whenever its oldest verdict is older than the pause. The other quorums without an origin are inherited from before certificates, and are rightly old.

**Test.** `BlockOriginsTest.aRecalledQuorumThatStatesNoOriginBeginsWithItsClaim`, and that seed in `SimulationTest`. No independent tester has tried the fix.

**Cost.** Six bytes in each note.
