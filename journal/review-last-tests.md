# A review of the last changed tests

*Status: deleted design. Subject: testing.*

By an independent reviewer, who wrote none of the code. It covers each changed test from `9704369d` to `a8148b24`, by reading, and four files from the hours before.
New tests were only skimmed. The planted bugs are in [promises.md](second-core/promises.md#the-simulator-can-fail).

## Since `9704369d`

| change | verdict |
|---|---|
| `RotationTest`: three tests no longer demand a join after a copying ([TF2](bugs/tf2-halves-of-two-lines.md)) | The old ones were wrong: the same two files come from two lines with lost bytes between. The new ones were weaker twice. One passed if the sensor lost every record, and none replayed a joined line. Mended: `butEveryOtherRecordDoes` and `aLineThatARenamingCutIsReplayedWhole`. Of this class, only the second fails if a replay does not join |
| `LastSealTest`: a wiped holder also loses its notes | As strict. The old test demanded the wait that is I3, which no promise asks for. Its set-up is kept and now demands the write. Two new tests demand a refusal if the notes are lost or old |
| The simulator loses and puts back the notes with the last seal | Right: they lie in one folder |
| `LostDiskAndSilenceTest` | Stricter: all four seats must write |
| `CrashAfterAFallTest`, `DiscreditedSeatsTest`, `ExpiredVerdictsTest`, `FewWrongClocksTest`, `HiddenAccusationsTest`, `LateRosterTest`, `OldPagesTest`, `PendingRenewalsTest`, `AuthorTest`, `EnforcerTest` | Set-ups moved into helpers, or a new argument. The steps, numbers and assertions are the same |
| `@KnownBug` marks that were taken off | None of those tests was made easier. `LateGrowthTest` is as it was, since the fix of I4 was undone |
| `Samples`, `frames.txt` | Fields were added and none lost. But no frame had a `went-back`, and the new number of an Echo was 0. Mended in `WireTest` |
| `scripts/model`: a new check was dropped, whose search never ended | No older check is gone. But nothing now shows that the model would miss notes of claims |

## Just before it

| change | verdict |
|---|---|
| `Samples`, `frames.txt` (`repmesh/16`) | Fields and messages were added. The count of set-backs, for which the version rose, was in no frame. Mended in `WireTest` |
| `FewWrongClocksTest` | As strict: two marks came off unchanged tests, and the rest is new |
| `DecisionsFromAheadTest` | As strict: one mark came off, and a helper has a new argument whose old value the old tests keep |

## What the script of N2 still demands

It is not promised. One seat of 7 posts before a cut of 11.5 minutes. A second seat's verdict gets 503 until the cut ends, and is logged by its retry. By then the first has expired.
So the two were never both acknowledged and live, and their stamps are more than a life apart. A block or a lift would rest on 14% of the seats, which promise 3 forbids.
The script was right while the log kept the draft's old stamp. It should now demand the quorum with its third prefix, which it only prints. It was read, not run.
