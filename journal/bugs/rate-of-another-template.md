# rate-of-another-template

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A rate for template 300 made a call under template 256 a flood.

**Cause.** An unknown scope stood for the whole exporter.

**Fix.** A rate holds only for a flow that is shown to lie in its scope. The sensor says once that others do not.

**Test.** `ExporterQuirksTest.norDoesThatOfALineCardACacheOrAnotherTemplate`, `ExporterQuirksTest.norDoesThatOfAnotherDomain`

**Cost.** A rate for a line card or a cache is not used, and needs `--sampling`.
