# D16: with 5 seats one could block anything, and nothing warned of it

**Found by** the outside checks of `237feff`.

One seat of five is 20%, which is the floor. `Roster.isOneSeatAQuorum` and three documents said 4 or fewer. It now asks whether the mesh allows for no liar at all.

**Test.** `DiscreditedSeatsTest#oneSeatOfFive*`. **Cost.** None. A mesh needs 6 seats to survive a liar, as before, and now says so.
