# upgrade-stays-stale: no way out for a block that came during the stop

**Found by** a model that wrote none of the code, testing the operator's tools.

**How it showed.** Seven nodes of `33831a28` stopped within seconds, and a block came when three had. Six started on this version, and all stayed `stale`. Neither form of `recover` did anything.

**Cause.** Three running disks had the block. To certify it takes four, and to give it up four without it. The seventh disk decides. The mesh cannot tell a seat that is late from one that is lost, and must keep the block for the first, but give it up for the second.

**Fix.** `recover --give-up-pages`, which is already the operator's word that a block may be missing, gives such blocks up too. The guide says so, and has the sensors stopped first.

**Cost.** The mesh still waits for that word.

**Test.** `UpgradedFindingsTest.orUntilTheOperatorGivesItUpAtThoseThatHaveIt`.

## Two of its kind that are open

**upgrade-237feffb-wiped.** Version 6 has no `last-seal`, so a wiped seat looks like one that has lost it since the upgrade, and may have voted. The merged heads would show the difference only if they could not be copied there twice. It takes `recover`, and the guide now says so. Nothing else was tried.

**upgrade-drops-acknowledged-lift.** Clears that version 6, 7 or 8 acknowledged in its last seconds lift nothing afterwards, since old pages are never tallied. To tally them takes the old format in the evidence. That was not tried.
