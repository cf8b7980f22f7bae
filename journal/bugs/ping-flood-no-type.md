# ping-flood-no-type

**Found by** a model that wrote none of the code, replaying other tools' public bug reports.

**How it showed.** A ping flood from an exporter with no ICMP types was missed in silence.

**Cause.** No type reads as an echo reply.

**Fix.** Such records cannot tell a flooder from a reflector, so they still accuse nobody. The sensor now says so, once.

**Test.** `ExporterQuirksTest.aFloodOfIcmpWithNoTypeAccusesNobodyAndSaysWhy`

**Cost.** The flood is still missed.
