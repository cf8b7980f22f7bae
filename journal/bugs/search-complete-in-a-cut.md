# search-complete-in-a-cut: a search ended where the node had stopped hearing

**Found by** three models that wrote none of the code, testing logs, the policy and a record of requests.

**How it showed.** A node that was cut off gave 1 of 10 acknowledged entries, with `complete: true`.

**Cause.** Each holder judged the log's end by what it had heard itself.

**Fix.** A search finds the end as a read does, and names it to the holders. Without one it stops at the final head, and is not complete. `why` names the last page that its node knows of, and says `stale` where that may be old.

**Test.** `InquiriesTest.aNodeThatIsCutOffCallsNoSearchComplete`.

**Cost.** A poll for each search that reaches beyond the final head. In a cut that takes 6 s.
