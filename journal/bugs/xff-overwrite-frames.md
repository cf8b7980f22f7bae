# xff-overwrite-frames

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** In the xff mode `overwrite`, an attacker chose whom the sensor accused.

**Cause.** `src_ip` was trusted, and `output-json-alert.c` replaces it.

**Fix.** A client that is also in the header is not accused, unless the field `xff` shows the other mode.

**Test.** `IdsQuirksTest.anAddressThatSuricataMayHaveTakenFromTheHeaderIsNotAccused`

**Cost.** With xff off, an attacker escapes by writing its own address. An alert with no `http` object can still frame: xff-overwrite-raw-rule.
