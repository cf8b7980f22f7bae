# firewall-created-events

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** Twenty ordinary connections through a firewall were a scan.

**Cause.** The record of a new session has one SYN, and was a failed try.

**Fix.** Records with `firewallEvent` 1 are passed over.

**Test.** `ExporterQuirksTest.aFirewallsWordThatASessionBeganIsNoTry`

**Cost.** A scan shows only when its sessions end. nfdump's layouts do not have the field.
