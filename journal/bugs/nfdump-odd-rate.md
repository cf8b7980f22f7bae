# nfdump-odd-rate

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** Five samples at 1:32,767 were a flood.

Its cause, fix, test and cost are those of [nfdump-mixed-rates](nfdump-mixed-rates.md).
