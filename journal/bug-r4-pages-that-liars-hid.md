# R4: liars picked the pages of a recount. Open while the honest holders are down

**How it showed.** Six honest seats of 16 and three liars acknowledge a clear, and then four accusations that renew a block. All stop. The other seven return with the liars, who are now the only holders in reach.
They show the clear, top it up, and hide the accusations. The recount lifts the block.
Or they hide a first block in the same way. When the six returned they took the others' count, so all were `fresh` without that block, and nothing would have brought it.

**Cause.** A recount spoke for the whole mesh, for good, whoever had been absent.

**Fix.** If more seats were absent from a recount than can be liars, a node counts that span again as they return (`SecondLook`). It stays `fresh` meanwhile, since a liar can be one of them.

**Tests.** `SteeredRecountTest`: `aBlockWhosePages*`. `soDoesOneThat*`, for the lift, passed before the fix too. What is open: `liarsLiftNothingWhile*`, marked as expected to fail.

**Cost.** A mesh whose nodes start far apart recounts more than once, for up to a life and a hold. Each time, liars can date votes into the gap anew.

**Left.** The lift stands until a holder is back. The seven see just what they would if the six had never accused, and the liars' clears were true. They then owe the lift,
since ten seats are a wide majority ([Y2](bug-y2-too-few-holders.md)). A rule that lifts only with more seats in reach would trade this for that. It was not tried.
Nodes forget whom they await when they restart, or begin another recount.
