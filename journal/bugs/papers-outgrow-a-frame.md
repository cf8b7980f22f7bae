# Papers could outgrow a frame, and then reached nobody

Who found it was not recorded.

**How it showed.** From reading, and then in a test. 599 liars can sign 7 MB of invitations and forks, retired ones can go on signing, and nothing is
pruned. Above the 8 MiB of a frame the papers were silently dropped, so a wiped node never got the roster, the guests or the forks.

**Cause.** All papers went in one message, whose size liars choose.

**Fix.** `PapersSender` sends about 4 MiB at a time, in order and the roster first, and goes on from there at that peer's next swap.
Papers that fit go as before, and the ration is charged what they weigh.

Invitations of retired sponsors are still taken, and are not pruned. An invitation has no time, so an old one cannot be told from a new one, and without
it a wiped node could not check or serve that guest's acknowledged log. Such a guest is retired from the start: it gets no link and weighs
nothing. A row of the roster has eight places for ever, so retiring a liar does not renew its room.

**Test.** `ManyPapersTest`.

**Cost.** One more swap for each 4 MiB. No format changed.

**On the disk.** The papers were one value, and above 64 MiB the disk gave up for good. That took over 5,000 rows of liars, retired ones included. `SavedPapers` now
spreads them over values of under 32 MiB each (`ManyPapersTest.noSavedValueGrows...`). An old folder reads as it is.

**Left.** They cannot be pruned. Any node must serve a retired guest's log, for which it needs the invitation, and must refuse the forgeries of a retired key, for which it needs the proof.
They grow by about 12 kB for each row at most, and only an operator adds rows.
