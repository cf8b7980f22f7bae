# fresh-mesh-cannot-read: a fresh mesh could not read what it had acknowledged

**Found by** a model that wrote none of the code, testing larger meshes.

**How it showed.** With 4 of 11 seats down, a post got 200, and a read of it 503 at all but its author.

**Cause.** A log's end had to meet any bare majority, which took about 70% of the seats. A read gave no page beyond the final head without that end.

**Fix.** With more marks for each page, an end takes W answers at most. A page that W have marked is read even if the end is unknown. [The decision](../acknowledging-on-w.md#the-rule-that-was-kept).

**Test.** `LogAnswersTest.whatAWideMajorityAcknowledgesItCanRead`, and `InheritedLogsTest` for the upgrade.

**Cost.** That of [larger-side-fresh](larger-side-fresh.md).
