# report-accuses-private

**Found by** a model that wrote none of the code, testing the connectors.

**How it showed.** `report --file` accused private networks if the file had no others.

**Cause.** Such a list was guessed to be meant so.

**Fix.** The guess is gone. It takes `--keep-private`.

**Test.** `ListedPrefixesTest.aListOfOnlyPrivateNetworksAccusesNone`

**Cost.** None.
