# Liars and one slow seat slowed the liars' own scoring

**Found by** a model that wrote none of the code, reading the protocol.

**How it showed.** With two of six seats reporting a delay, every node asked for finds once a second, four at a time. One of the two may be a liar.

**Cause.** `LateOutcomes` slowed down whenever the gap between pages was raised, which takes f + 1 reports.

**Fix.** A node slows all its reading only if it is late itself, or most seats are. Otherwise it asks the late seats once a second between them, and the rest at full pace (`Congestion.spares`). A liar that says it is late delays only its own list.

**What it costs.** Seats that keep up serve more while a minority is late.

**Left.** The gap still follows f + 1 reports. It is never longer than an honest seat has asked for, and f + 1 slow honest seats look the same and need it. While it is raised, a node that is not fresh repairs slowly, and claims are fetched with more patience.

**Why no higher count will do.** Take any f + 1 seats that report a delay, while the rest report none and vote in time.

- If f of the reporters lie, the gap should stay short.
- If all are honest, the liars are among the rest, and can withhold their votes on the one block that they choose. That leaves N − 2f − 1 prompt seats, which is under W when N is 5f + 1 or 5f + 2. The block then needs a slow seat, whose queue grows without end at the short gap.

Until that block the two runs have the same messages. The long gap keeps the 10 s in both, and the short one in only the first. In a mesh of 5f + 3 seats or more the count could be a seat or two higher, which ends nothing. This is by argument, and no other count was run.

**Tests.** `LateOutcomesTest.twoLateSeatsOfSixDoNotSlowTheReadingOfTheOthers`. `lateSeatsReadAndAreReadSlowlyButToTheEnd` replaces a test that held a prompt node to four questions a second to anybody. It holds that node to them toward late seats, and a late node toward all.
