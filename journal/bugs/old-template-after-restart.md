# old-template-after-restart

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** A router restarted with its fields in another order, and a destination was accused.

Its cause, fix, test and cost are those of [two-exporters-one-address](two-exporters-one-address.md).
