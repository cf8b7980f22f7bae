# TF2: the sensor joins halves of two different lines. Open

**Found by** an independent tester who attacked [Z3's fix](bug-z3-a-line-cut-by-a-rotation.md), on real processes. That fix caused it.

**How it showed.** Under `copytruncate` with a buffered writer, the start of an innocent's line was joined to the rest of an attacker's. The innocent was accused and confirmed, with the default columns.
That was so every time if no copy was kept, and twice in about 2,000 rotations if one was.

**Cause.** `Tail` carries an unfinished line to the next file, although bytes between the two may be lost.

**No fix was tried.** Z3's fix is kept for now: without it every cut line is lost, and with `src` first its rest can accuse an innocent. Rotation by renaming avoids both.

**Left to try.** After a rotation by copying, drop both halves.

**Test.** `RotationTest.norIsItJoinedToTheStartOfAnother`, which is expected to fail.
