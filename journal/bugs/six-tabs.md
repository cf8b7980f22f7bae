# six-tabs

**Found by** a model that wrote none of the code, testing the console in Chromium.

**How it showed.** With six consoles open, a healthy node read UNREACHABLE.

**Cause.** Each held an event stream, and a browser opens six connections to a host.

**Fix.** [There is no stream any more](lifted-pieces-stay.md).

**Test.** `ConsoleChangesTest.eightConsolesOfOneNodeAllWork`

**Cost.** None.
