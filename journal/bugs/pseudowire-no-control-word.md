# pseudowire-no-control-word

**Found by** a model that wrote none of the code, testing outside formats.

**How it showed.** A flood in an Ethernet pseudowire with no control word was missed with no word.

**Cause.** The frame was read as IP or as a control word, and what could not be read was not counted.

**Fix.** What follows the labels is a frame if it has a known type with IP after it, unless IPv4's checksum or IPv6's addresses show that it is IP. The sensor warns when over a fifth of an exporter's samples cannot be read.

**Test.** `RelaysAndTunnelsTest.whatMplsCarriesIsReadAsATunnelsFlow`, `manySamplesThatCannotBeReadAreReported`

**Cost.** None.
