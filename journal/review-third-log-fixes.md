# Attempts to break the latest fixes of the logs, the time and the edges

*Status: deleted design. Subject: testing.*

By someone who wrote none of them. Nobody has yet tried to break the fixes of M1 to M4.

| fix | tried | result |
|---|---|---|
| G4 | A thief sets the log back over a true page, and then forks | [M1](bugs/m1-a-set-back-unchecked-true-pages.md), a regression, fixed |
| O1-thief | Invitations by a liar that does not answer | [M2](bugs/m2-invitations-that-kept-polls-going.md), a regression, fixed |
| | A wiped or a new seat gets the invitations in the wrong order | [M4](bugs/m4-one-seat-that-notes-a-second-number.md), fixed for a wiped one |
| E1-most | Liars whose clocks wander, beside 3, 4 and 5 slow ones | [M3](bugs/m3-liars-whose-clocks-wander.md). Four is a regression, fixed if they agree. Five is older, and open |
| C7, and old folders | Five real nodes of 7c3ba752 are killed and started as this version | Held. All were fresh, an old key's retry got its old number, and reads gave every entry |
| | Then 200 keyed posts at once, so that the last seal has 2 KiB. All are killed, and the author loses its disk | Held. Each retry got its first answer, and the log had no entry twice |
| | Read | An older version takes a last seal with keys for no record. If the folder beside the key is full, a seal with many keys cannot be written, where one in place could |
| E9-author | Only read | Nothing. A liar's repeated receipts can fill the list of those who wait, which costs a retry |
| Paced reads | Only read | By arithmetic, at 3,000 seats a node that is no witness ends no read of over some 2,500 pages in its 15 s. The client must lower its `limit` |
| G1 | Only read | A new witness's pages are unchecked for up to 3 s longer if a liar names another page. A fork in that time leaves them unproved there |
| O2-last-page, G2 | Only read | Nothing. Restoring a page twice, or out of order, adds only attacks with their own stamps |
| S7-busy | Only read | Nothing. The systemd unit answers an unknown system call with an error, which counts as a miss or as not known |
| G5 | Only read | Nothing |

| changed test | as strict as before? |
|---|---|
| `WatchedReadsTest.read` | Yes. It now tells the code which reads are in memory, so that part rests on `HungDiskOnFullCoresTest`, which skips it on tmpfs and on file systems that `PageCache` does not know |
| `LostLastPageTest`, `DecisionsFromAheadTest` | Yes. The same steps and assertions, in shared methods |
| `StalledCatchUpTest.norForOne...` | Yes, the same. `EarlyBlocksTest` has the bars for clears and for a long absence, but calls the engine itself, so it does not show that a node passes it the right logs |
| `FirstLogTest.neitherIfManyKeys...` | The assertion is, but the old order of events had no test left. It has again: `notTheThiefsIfManyAreNewer...` allows the right log or a doubt |
| `KeptCopiesTest`, `StuckOrTwiceTest`, `FewWrongClocksTest`, the wire's samples | Yes. Marks came off, and cases were added |
| `Logbooks.empty` | Yes. It reads the same clock by another name |
