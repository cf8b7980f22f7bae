# narrow-detour

**Found by** reading.

**How it showed.** It has not. Behind one neighbour, a node among 220 still acknowledged in 2.4 s on simulated time. By arithmetic, one among some 600 would have given only 503s.

**Cause.** Each detour went to 64 seats, and a page needs the marks of 60%.

**Fix.** A detour goes to eight more seats for each that has answered by one in the last 10 s. Silence alone widens none, since it may come from overload.

**Test.** `WideDetourTest`. No mesh of over 220 has been run. `DetoursTest` also shows that the 2 s of a relayed probe of the time suffice at the longest delay for which anything is promised.

**Cost.** The neighbour sends each page to that many seats, at the expense of its author's budget there. Among thousands, that admits only small pages.
