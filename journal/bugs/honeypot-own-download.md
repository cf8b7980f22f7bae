# honeypot-own-download

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A honeypot's own passive FTP confirmed the server as an attacker.

**Cause.** The higher port was the client.

**Fix.** At a honeypot's port from 32768, the visitor must also have begun first.

**Test.** `ExporterQuirksTest.aConnectionThatTheHoneypotBeganIsNoVisit`

**Cost.** Halves in different datagrams are dated only to about a second.
