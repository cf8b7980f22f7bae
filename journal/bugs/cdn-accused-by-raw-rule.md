# cdn-accused-by-raw-rule

**Found by** a model that wrote none of the code, testing the sensor.

**How it showed.** A rule on the raw stream got a CDN blocked.

**Cause.** Suricata writes `http` and `tls` only for rules with their keywords, as its upgrade notes say. No object was read as no header and no name.

**Fix.** Without the object, an HTTP client gets 0.15 unless all proxies are known, and a server is not accused. HTTP/2 is treated so too.

**Test.** `IdsQuirksTest.anAlertThatDoesNotShowTheHeadersCannotBlockWhatMayBeACdn`

**Cost.** Raw rules on HTTP block nobody without `--no-other-proxies`.
